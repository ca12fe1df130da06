package regression

// Evaluation is one member's report of a version.
type Evaluation struct {
	Version  uint32  `json:"version"`
	Loss     float64 `json:"loss"`
	BaseLoss float64 `json:"base_loss"`
	IsPublic bool    `json:"is_public,omitzero"`
}

// LossRegression is a rise of the median loss above that of ReferenceVersion, from FirstVersion to Version.
type LossRegression struct {
	FirstVersion     uint32  `json:"first_version"`
	Version          uint32  `json:"version"`
	ReferenceVersion uint32  `json:"reference_version"`
	Increase         float64 `json:"increase"`
	VersionCount     int     `json:"version_count"`
	CausedPause      bool    `json:"caused_pause"`
}
