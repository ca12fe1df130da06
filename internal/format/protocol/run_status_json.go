package protocol

import "encoding/json"

// UnmarshalJSON takes the last version for the result if result_version is absent, as in releases before 0.4.0.
func (s *RunStatus) UnmarshalJSON(content []byte) error {
	type fields RunStatus // without this method
	decoded := struct {
		*fields
		ResultVersion *uint32 `json:"result_version"`
	}{fields: (*fields)(s)}
	err := json.Unmarshal(content, &decoded)
	if s.ResultVersion = s.Version; decoded.ResultVersion != nil {
		s.ResultVersion = *decoded.ResultVersion
	}
	return err
}
