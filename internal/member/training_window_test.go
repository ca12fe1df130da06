package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTrainingWindowContainsItsDaysAndTimes(t *testing.T) {
	monday := time.Date(2030, 1, 7, 0, 0, 0, 0, time.UTC)
	for text, test := range map[string]struct{ insideHours, outsideHours []float64 }{
		"Mon-Fri 19:00-07:00": {[]float64{19, 24, 30.99, 4*24 + 19, 5*24 + 6}, []float64{0, 6, 18.99, 31, 5*24 + 19}},
		"Sat-Sun":             {[]float64{5 * 24, 7*24 - 0.01}, []float64{0, 5*24 - 0.01}},
		"fri – MON":           {[]float64{0, 23, 4 * 24, 6 * 24}, []float64{24, 3 * 24}},
		"22:00-6:30":          {[]float64{0, 6.4, 22, 6*24 + 23}, []float64{6.5, 21.9}},
		" Wed 12:00 - 24:00 ": {[]float64{2*24 + 12, 3*24 - 0.01}, []float64{12, 3 * 24}},
		"Sun 23:00-00:00":     {[]float64{6*24 + 23}, []float64{0, 23}},
	} {
		var window TrainingWindow
		require.NoError(t, window.UnmarshalText([]byte(text)))
		for isExpected, hours := range map[bool][]float64{true: test.insideHours, false: test.outsideHours} {
			for _, hour := range hours {
				require.Equal(t, isExpected, window.containsTime(monday.Add(time.Duration(hour*float64(time.Hour)))), "%q at hour %g", text, hour)
			}
		}
	}
}

func TestMalformedTrainingWindowIsRefused(t *testing.T) {
	for _, text := range []string{"", "Mo-Fr", "Mon-", "19:00", "19-07", "24:00-01:00", "10:00-24:01", "10:60-11:00", "10:00-10:00", "7pm-7am", "Mon,Wed"} {
		require.ErrorContains(t, new(TrainingWindow).UnmarshalText([]byte(text)), "expected days, times or both", text)
	}
}

func TestTrainingWindowsUseTheTimeZoneOfTZ(t *testing.T) {
	directory := t.TempDir()
	var window TrainingWindow
	require.NoError(t, window.UnmarshalText([]byte("Mon")))
	require.NoError(t, Config{FormatVersion: formatVersion, Coordinators: []string{"coordinator"}, TrainingWindows: []TrainingWindow{window}}.saveConfig(directory))
	// The values are the offsets in minutes in January and in July.
	for variable, expected := range map[string][2]int{
		"": {0, 0}, "UTC0": {0, 0}, "America/New_York": {-300, -240}, ":Asia/Kolkata": {330, 330}, "EST5EDT,M3.2.0,M11.1.0": {-300, -240},
		"AEST-10AEDT,M10.1.0,M4.1.0/3": {660, 600}, "<+0545>-5:45": {345, 345}, "UTC+3": {-180, -180},
	} {
		t.Setenv("TZ", variable)
		loaded, err := LoadConfig(directory)
		require.NoError(t, err, variable)
		for index, month := range []time.Month{time.January, time.July} {
			_, offset := time.Date(2030, month, 15, 0, 0, 0, 0, loaded.timeZone).Zone()
			require.Equal(t, expected[index], offset/60, "%q in %s", variable, month)
		}
	}
	for _, variable := range []string{"Europe/Berln", "/missing/zone", "EST5EDT,M3.2.0"} {
		t.Setenv("TZ", variable)
		_, err := LoadConfig(directory)
		require.ErrorContains(t, err, "TZ is", variable)
	}
}
