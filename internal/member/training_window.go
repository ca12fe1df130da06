package member

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const minutesPerDay = 24 * 60

var (
	weekdayNames  = []string{"sun", "mon", "tue", "wed", "thu", "fri", "sat"}
	windowPattern = regexp.MustCompile(`^(?:([a-z]+)(?:-([a-z]+))?)?\s*(?:(\d{1,2}):([0-5]\d)-(\d{1,2}):([0-5]\d))?$`)
	dashPattern   = regexp.MustCompile(`\s*\p{Pd}\s*`)
)

// TrainingWindow is a weekly period in the machine's time zone, such as "Mon-Fri 19:00-07:00", "Sat-Sun" or "22:00-06:00".
// The days are those on which it starts.
type TrainingWindow struct {
	text                   string
	firstDay, dayCount     int
	startMinute, endMinute int // endMinute exceeds minutesPerDay if the window ends on the next day
}

// MarshalText implements encoding.TextMarshaler.
func (w TrainingWindow) MarshalText() ([]byte, error) { return []byte(w.text), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (w *TrainingWindow) UnmarshalText(text []byte) error {
	*w = TrainingWindow{text: string(text), dayCount: len(weekdayNames), endMinute: minutesPerDay}
	fields := windowPattern.FindStringSubmatch(dashPattern.ReplaceAllString(strings.ToLower(strings.TrimSpace(w.text)), "-"))
	if fields == nil || fields[0] == "" || !w.parseDays(fields[1], fields[2]) || !w.parseTimes(fields[3:]) {
		return fmt.Errorf(`training window is %.60q, expected days, times or both, such as "Mon-Fri 19:00-07:00", "Sat-Sun" or "22:00-06:00"`, text)
	}
	return nil
}

func (w *TrainingWindow) parseDays(firstName, lastName string) (isValid bool) {
	if firstName == "" {
		return true
	}
	first, last := slices.Index(weekdayNames, firstName), slices.Index(weekdayNames, lastName)
	if lastName == "" {
		last = first
	}
	w.firstDay, w.dayCount = first, (last-first+len(weekdayNames))%len(weekdayNames)+1
	return first >= 0 && last >= 0
}

// parseTimes takes the hours and minutes of the start and of the end, or empty strings.
func (w *TrainingWindow) parseTimes(fields []string) (isValid bool) {
	if fields[0] == "" {
		return true
	}
	var numbers [4]int
	for index, field := range fields {
		numbers[index], _ = strconv.Atoi(field) // windowPattern admits only digits.
	}
	w.startMinute, w.endMinute = 60*numbers[0]+numbers[1], 60*numbers[2]+numbers[3]
	isValid = w.startMinute < minutesPerDay && w.endMinute <= minutesPerDay && w.startMinute != w.endMinute
	if w.endMinute < w.startMinute {
		w.endMinute += minutesPerDay
	}
	return isValid
}

func (w TrainingWindow) containsTime(now time.Time) bool {
	for daysAgo := range 2 {
		dayIndex := (int(now.Weekday()) - daysAgo - w.firstDay + 2*len(weekdayNames)) % len(weekdayNames)
		if minute := daysAgo*minutesPerDay + 60*now.Hour() + now.Minute(); dayIndex < w.dayCount && w.startMinute <= minute && minute < w.endMinute {
			return true
		}
	}
	return false
}
