package identity

import "path/filepath"

// GetDirectory returns the directory from which the credentials were loaded.
func (c *Credentials) GetDirectory() string {
	return filepath.Dir(c.identityPath)
}
