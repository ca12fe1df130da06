package protocol

import "time"

// ConvertSeconds returns the duration that a message or a setting states in seconds.
func ConvertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
