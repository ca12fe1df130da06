package wait

import (
	"context"
	"sync"
)

// Departures tells the requests in progress that their process has left their server. The zero value is ready for use.
type Departures struct {
	mutex     sync.Mutex
	byAddress map[string]departure
}

type departure struct {
	ctx    context.Context
	cancel context.CancelFunc
}

// WatchServer returns a context that ends with the next LeaveServer for address.
func (d *Departures) WatchServer(address string) context.Context {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.byAddress == nil {
		d.byAddress = map[string]departure{}
	}
	if _, isWatched := d.byAddress[address]; !isWatched {
		ctx, cancel := context.WithCancel(context.Background())
		d.byAddress[address] = departure{ctx, cancel}
	}
	return d.byAddress[address].ctx
}

// LeaveServer does not affect later calls of WatchServer.
func (d *Departures) LeaveServer(address string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if watched, isWatched := d.byAddress[address]; isWatched {
		watched.cancel()
		delete(d.byAddress, address)
	}
}
