package client

import "context"

type commandObserverKey struct{}

// WithCommandObserver returns a context in which observe is called before each attempt of an operator's command. The attempt
// can take effect only as the command with that number. It is 0 if the replica or the state does not count commands yet.
func WithCommandObserver(ctx context.Context, observe func(number uint64)) context.Context {
	return context.WithValue(ctx, commandObserverKey{}, observe)
}

func notifyCommandObserver(ctx context.Context, number uint64) {
	if observe, isSet := ctx.Value(commandObserverKey{}).(func(uint64)); isSet {
		observe(number)
	}
}
