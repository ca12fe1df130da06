package identity

import (
	"crypto/x509"
	"time"
)

// LeaseDuration is how long a confirmation counts, from the start of its request.
//
// A confirmation is a coordinator's successful response, which carries that coordinator's revocations. A node holds a
// lease while it has confirmations from a majority of the coordinators, and obeys a coordinator only then. A revocation
// is complete once its subject and the coordinators that lack it, learners included, are fewer than that majority.
// So every lease has an informed confirmation. See journal/revocation.md.
const LeaseDuration = 3 * time.Second

type confirmation struct {
	certificate *x509.Certificate
	requestTime time.Time
}

// addConfirmation must follow the addReport of the same response.
func (l *RevocationList) addConfirmation(certificate *x509.Certificate, requestTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.confirmations == nil {
		l.confirmations = map[string]confirmation{}
	}
	if name := certificate.Subject.CommonName; requestTime.After(l.confirmations[name].requestTime) {
		l.confirmations[name] = confirmation{certificate: certificate, requestTime: requestTime}
	}
}

// CountConfirmations returns the number of other coordinators with an unexpired confirmation from an unrevoked certificate.
// Call it before IdentifyPeer, which then applies the revocations of all those coordinators.
func (c *Credentials) CountConfirmations() (coordinatorCount int) {
	c.RevocationList.mutex.RLock()
	defer c.RevocationList.mutex.RUnlock()
	for name, latest := range c.confirmations {
		if name != c.Name && time.Since(latest.requestTime) < LeaseDuration && !c.known.IsRevoked(latest.certificate) {
			coordinatorCount++
		}
	}
	return coordinatorCount
}
