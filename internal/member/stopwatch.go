package member

import "time"

// stopwatch adds up the time between its suspensions. One goroutine uses it.
type stopwatch struct {
	total      time.Duration
	resumeTime time.Time // zero before the first use
}

func (s *stopwatch) getTotal() time.Duration {
	now := time.Now()
	if !s.resumeTime.IsZero() {
		s.total += now.Sub(s.resumeTime)
	}
	s.resumeTime = now
	return s.total
}

// suspendCounting excludes the time until the call of its result. It accepts a nil receiver.
func (s *stopwatch) suspendCounting() (resumeCounting func()) {
	if s == nil {
		return func() {}
	}
	s.getTotal()
	return func() { s.resumeTime = time.Now() }
}
