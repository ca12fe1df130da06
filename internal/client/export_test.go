package client

import "time"

// CountUsableStores returns the number of stores whose probe has succeeded.
func (c *Client) CountUsableStores() int { return len(c.stores.listUsableAddresses()) }

// ForgetSlowServers has the effect of slowRecordLifetime.
func (c *Client) ForgetSlowServers() {
	c.speeds.mutex.Lock()
	defer c.speeds.mutex.Unlock()
	clear(c.speeds.slowRecords)
}

// IsCacheSuspended reports whether the cache at address has been blamed for wrong bytes.
func (c *Client) IsCacheSuspended(address string) bool {
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	return time.Now().Before(c.cache.states[address].suspensionEnd)
}
