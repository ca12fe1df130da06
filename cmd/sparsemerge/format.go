package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"sparsemerge/internal/format/protocol"
)

// formatCount groups the digits of count in thousands.
func formatCount[T int | uint32 | uint64](count T) string {
	return message.NewPrinter(language.English).Sprint(count)
}

// formatBytes returns byteCount in decimal units.
func formatBytes(byteCount int64) string {
	value, units := float64(byteCount), []string{"B", "kB", "MB", "GB", "TB"}
	for value >= 999.5 && len(units) > 1 {
		value, units = value/1000, units[1:]
	}
	return fmt.Sprintf("%.3g %s", value, units[0])
}

func formatSeconds(seconds float64) string {
	return protocol.ConvertSeconds(seconds).Round(time.Second).String()
}

// escapeText quotes text that has control characters, so that a member's input cannot add lines or terminal commands.
func escapeText(text string) string {
	if strings.ContainsFunc(text, unicode.IsControl) {
		return strconv.Quote(text)
	}
	return text
}
