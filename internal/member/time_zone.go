package member

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // A container may have no zone files.
)

const systemTimeZonePath = "/etc/localtime"

// loadLocalTimeZone returns the zone that date(1) uses now. time.Local is read only once, and is UTC for a POSIX rule or an unknown name.
func loadLocalTimeZone() (*time.Location, error) {
	variable, isSet := os.LookupEnv("TZ")
	if !isSet {
		zone, err := readTimeZoneFile(systemTimeZonePath)
		if errors.Is(err, fs.ErrNotExist) {
			return time.Local, nil
		}
		return zone, err
	}
	name, loadZone := strings.TrimPrefix(variable, ":"), time.LoadLocation
	if filepath.IsAbs(name) {
		loadZone = readTimeZoneFile
	}
	zone, err := loadZone(name)
	if err == nil {
		return zone, nil
	}
	if zone, isValid := parseTimeZoneRule(name); isValid {
		return zone, nil
	}
	return nil, fmt.Errorf("TZ is %.100q, expected a zone such as America/New_York, or a POSIX rule: %w", variable, err)
}

func readTimeZoneFile(path string) (*time.Location, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	zone, err := time.LoadLocationFromTZData(path, content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return zone, nil
}

// parseTimeZoneRule passes a POSIX rule to package time as the footer of a TZif file (RFC 8536) without transitions.
// The file's only time type has an empty name, and applies if the rule is invalid.
func parseTimeZoneRule(rule string) (zone *time.Location, isValid bool) {
	const headerSizeBeforeTypeCount, timeTypeSize = 36, 6
	block := make([]byte, headerSizeBeforeTypeCount)
	copy(block, "TZif2")
	block = binary.BigEndian.AppendUint32(block, 1) // typecnt
	block = binary.BigEndian.AppendUint32(block, 1) // charcnt
	block = append(block, make([]byte, timeTypeSize+1)...)
	zone, err := time.LoadLocationFromTZData(rule, slices.Concat(block, block, []byte("\n"+rule+"\n")))
	if err != nil {
		return nil, false
	}
	abbreviation, _ := time.Now().In(zone).Zone()
	return zone, abbreviation != ""
}
