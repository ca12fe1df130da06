package client

// CountUsableStores returns the number of stores whose probe has succeeded.
func (c *Client) CountUsableStores() (count int) {
	c.stores.mutex.Lock()
	defer c.stores.mutex.Unlock()
	for _, store := range c.stores.stores {
		if store.isUsable {
			count++
		}
	}
	return count
}
