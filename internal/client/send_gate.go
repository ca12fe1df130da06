package client

import (
	"context"
	"io"
	"slices"
)

type sendGateKey struct{}

// WithSendGate makes every attempt of a request, to any server, call gate before the last byte of its body. After an error
// of gate, no server has the whole body from that attempt. The gates that ctx already has come first.
func WithSendGate(ctx context.Context, gate func() error) context.Context {
	gates, _ := ctx.Value(sendGateKey{}).([]func() error)
	return context.WithValue(ctx, sendGateKey{}, append(slices.Clip(gates), gate))
}

// openBody returns the size bytes of message that an attempt sends.
func openBody(ctx context.Context, message request, size int64) io.ReadCloser {
	gates, _ := ctx.Value(sendGateKey{}).([]func() error)
	return io.NopCloser(&gatedReader{Reader: io.NewSectionReader(message.content, message.uploadOffset, size), remainingBytes: size, gates: gates})
}

type gatedReader struct {
	io.Reader
	remainingBytes int64
	gates          []func() error
}

func (r *gatedReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if r.remainingBytes -= int64(count); count > 0 && r.remainingBytes <= 0 {
		for _, gate := range r.gates {
			if err := gate(); err != nil {
				return 0, err
			}
		}
	}
	return count, err
}
