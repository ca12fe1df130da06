package loadgen

import (
	"fmt"
	"strconv"
	"strings"

	"sparsemerge/internal/testbed/wan"
)

// maximumLoss also rejects a percentage that lacks its sign, such as 0.5.
const maximumLoss = 0.2

// LinkRange is the range of the members' link speeds in Mbit/s. The zero value leaves links unshaped.
// It implements pflag.Value with the text form "5-50", or "5" for equal links.
type LinkRange struct {
	Minimum, Maximum float64
}

func (r *LinkRange) String() string {
	if r.Maximum == 0 {
		return ""
	}
	return fmt.Sprintf("%g-%g", r.Minimum, r.Maximum)
}

// Type names the value in usage text.
func (*LinkRange) Type() string { return "MIN-MAX" }

// Set parses the text form.
func (r *LinkRange) Set(text string) error {
	if !r.parseBounds(text, 0.1, 1e6) {
		return fmt.Errorf("link range is %q, expected ascending speeds of 0.1 to 1000000 Mbit/s such as 5-50", text)
	}
	return nil
}

func (r *LinkRange) parseBounds(text string, lowest, highest float64) (isValid bool) {
	minimumText, maximumText, isRange := strings.Cut(text, "-")
	if !isRange {
		maximumText = minimumText
	}
	minimum, minimumError := strconv.ParseFloat(minimumText, 64)
	maximum, maximumError := strconv.ParseFloat(maximumText, 64)
	*r = LinkRange{minimum, maximum}
	return minimumError == nil && maximumError == nil && lowest <= minimum && minimum <= maximum && maximum <= highest
}

func (r *LinkRange) getQuantile(quantile float64) float64 {
	return r.Minimum + quantile*(r.Maximum-r.Minimum)
}

// RoundTripRange is the range of the members' round trips in milliseconds, with the text form "50-150ms" or "100ms".
type RoundTripRange struct{ LinkRange }

// Set parses the text form, whose unit is optional.
func (r *RoundTripRange) Set(text string) error {
	if limit := wan.MaximumRoundTrip.Milliseconds(); !r.parseBounds(strings.ReplaceAll(text, "ms", ""), 0, float64(limit)) {
		return fmt.Errorf("round trip range is %q, expected ascending times of 0 to %d ms such as 50-150ms", text, limit)
	}
	return nil
}

// LossRate is a probability. It implements pflag.Value with the text form "0.5%" or "0.005".
type LossRate float64

func (r *LossRate) String() string { return fmt.Sprint(float64(*r)) }

// Type names the value in usage text.
func (*LossRate) Type() string { return "RATE" }

// Set parses the text form.
func (r *LossRate) Set(text string) error {
	number, isPercentage := strings.CutSuffix(text, "%")
	rate, err := strconv.ParseFloat(number, 64)
	if isPercentage {
		rate /= 100
	}
	if *r = LossRate(rate); err != nil || !(rate >= 0 && rate <= maximumLoss) {
		return fmt.Errorf("loss is %q, expected 0 to %g%% such as 0.5%% or 0.005", text, 100*maximumLoss)
	}
	return nil
}
