// Package wallclock has moved into package identity.
package wallclock

import "sparsemerge/internal/platform/identity"

// Now is identity.GetWallTime.
var Now = identity.GetWallTime
