package client

// CountUsableStores returns the number of stores whose probe has succeeded.
func (c *Client) CountUsableStores() int { return len(c.stores.listUsableAddresses()) }

// ForgetSlowServers has the effect of slowRecordLifetime.
func (c *Client) ForgetSlowServers() {
	c.speeds.mutex.Lock()
	defer c.speeds.mutex.Unlock()
	clear(c.speeds.slowRecords)
}
