package client

// CountUsableStores returns the number of stores whose probe has succeeded.
func (c *Client) CountUsableStores() int { return len(c.stores.listUsableAddresses()) }
