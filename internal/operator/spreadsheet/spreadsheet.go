// Package spreadsheet reads CSV files as spreadsheet programs save them, and writes CSV that they open as plain text.
package spreadsheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
)

var delimiters = []rune{',', ';', '\t', '|'}

// accidentalUTF8 matches what Windows-1252 forms with ß or É before a dash or a quotation mark, and no name has:
// a letter of Syriac, Thaana or N'Ko after a Latin one, or a lowercase phonetic letter other than ɔ and ɛ after two capitals.
var accidentalUTF8 = regexp.MustCompile(`[A-Za-z][\x{700}-\x{7ff}]|[A-Z]{2}[\x{250}-\x{253}\x{255}-\x{25a}\x{25c}-\x{260}]`)

// Table holds the requested columns of the rows around a header.
type Table struct {
	Delimiter rune
	// TitleRows are above the header, and Rows below it.
	TitleRows, Rows []Row
}

// Row holds the trimmed cells of one non-empty row, in the order of the requested columns.
type Row struct {
	Line  int
	Cells []string
}

// ReadTable finds the first row of content that names every column, and returns the rows below it. Each column is a
// list of accepted headings in lowercase; letter case, spaces and punctuation in the file's headings are ignored.
func ReadTable(content []byte, columns ...[]string) (Table, error) {
	// A replacement keeps the bytes around an invalid one from forming a character.
	validText := accidentalUTF8.ReplaceAll(bytes.ToValidUTF8(content, []byte("?")), nil)
	if !bytes.ContainsFunc(validText, func(character rune) bool { return character > unicode.MaxASCII }) {
		// Excel's default CSV format in Western locales. Decoding cannot fail: an unassigned byte becomes U+FFFD.
		content, _ = charmap.Windows1252.NewDecoder().Bytes(content)
	} else if !utf8.Valid(content) {
		line := slices.IndexFunc(bytes.Split(content, []byte("\n")), func(line []byte) bool { return !utf8.Valid(line) }) + 1
		return Table{}, fmt.Errorf(`line %d is not UTF-8, but other text in the file reads as UTF-8; check the names, and save the file as "CSV UTF-8"`, line)
	}
	content = []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)))
	for _, delimiter := range delimiters {
		reader := csv.NewReader(bytes.NewReader(content))
		reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
		// Rows above the header are titles in any form.
		reader.LazyQuotes = true
		var titles []Row
		for header, err := reader.Read(); err == nil; header, err = reader.Read() {
			indices, err := findColumns(header, columns)
			if err != nil {
				return Table{}, err
			}
			if indices != nil {
				reader.LazyQuotes = false
				rows, err := readRows(reader, header, indices)
				for index, title := range titles {
					titles[index].Cells = selectCells(title.Cells, indices)
				}
				return Table{Delimiter: delimiter, TitleRows: titles, Rows: rows}, err
			}
			line, _ := reader.FieldPos(0)
			titles = append(titles, Row{Line: line, Cells: header})
		}
	}
	var headings []string
	for _, column := range columns {
		headings = append(headings, column[0])
	}
	return Table{}, fmt.Errorf("no header row with the columns %q was found", strings.Join(headings, ","))
}

// findColumns returns the index in header of each column, or nil if one is missing.
func findColumns(header []string, columns [][]string) ([]int, error) {
	var indices []int
	var ambiguity error
	for _, headings := range columns {
		var matches []int
		for index, cell := range header {
			if slices.Contains(headings, normalizeHeading(cell)) {
				matches = append(matches, index)
			}
		}
		if len(matches) == 0 {
			return nil, nil
		}
		if len(matches) > 1 {
			ambiguity = fmt.Errorf("both %q and %q could be the column %q; rename one", header[matches[0]], header[matches[1]], headings[0])
		}
		indices = append(indices, matches[0])
	}
	return indices, ambiguity
}

func normalizeHeading(cell string) string {
	words := strings.FieldsFunc(strings.ToLower(cell), func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) })
	return strings.Join(words, " ")
}

func readRows(reader *csv.Reader, header []string, indices []int) ([]Row, error) {
	var rows []Row
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		}
		if err != nil {
			return nil, err
		}
		line, _ := reader.FieldPos(0)
		if len(record) > len(header) && !isBlank(record[len(header):]) {
			return nil, fmt.Errorf("line %d has %d cells, but the header has %d; quote each value that contains %q", line, len(record), len(header), reader.Comma)
		}
		if isBlank(record) || slices.Equal(record, header) {
			continue
		}
		rows = append(rows, Row{Line: line, Cells: selectCells(record, indices)})
	}
}

func selectCells(record []string, indices []int) []string {
	cells := make([]string, len(indices))
	for column, index := range indices {
		if index < len(record) {
			cells[column] = strings.TrimSpace(record[index])
		}
	}
	return cells
}

func isBlank(cells []string) bool {
	return strings.TrimSpace(strings.Join(cells, "")) == ""
}

var (
	// countPattern matches digits, optionally grouped in thousands, with an optional fraction of one or two zeros.
	countPattern    = regexp.MustCompile(`^\+?(\d+|\d{1,3}(?:[,.'’\p{Zs}]\d{3})+)([.,]00?)?$`)
	exponentPattern = regexp.MustCompile(`^\d([.,]\d+)?[eE]\+?\d\d?$`)
)

// ParseCount parses a positive integer such as 120000, 120,000, 120 000 or 1.2e5. A lone separator that is the decimal
// mark in files with the given delimiter (the comma if it is a semicolon, otherwise the period) is refused as ambiguous.
func ParseCount(text string, delimiter rune) (uint32, error) {
	if exponentPattern.MatchString(text) {
		if value, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64); err == nil && value == math.Trunc(value) {
			text = strconv.FormatFloat(value, 'f', 0, 64)
		}
	}
	match := countPattern.FindStringSubmatch(text)
	if match == nil {
		return 0, fmt.Errorf("count %q is not a whole number such as 120000", text)
	}
	decimalMark := "."
	if delimiter == ';' {
		decimalMark = ","
	}
	if strings.Count(match[1], decimalMark) == 1 && match[2] == "" {
		return 0, fmt.Errorf("in count %q, %q could separate thousands or decimals; write only digits", text, decimalMark)
	}
	digits := strings.Join(strings.FieldsFunc(match[1], func(character rune) bool { return !unicode.IsDigit(character) }), "")
	count, err := strconv.ParseUint(digits, 10, 32)
	if err != nil || count == 0 {
		return 0, fmt.Errorf("count is %q, expected 1 to %d", text, uint32(math.MaxUint32))
	}
	return uint32(count), nil
}

// WriteTable starts a CSV file: it writes a byte order mark, without which Excel misreads UTF-8, and then rows.
func WriteTable(output io.Writer, rows [][]string) error {
	if _, err := io.WriteString(output, "\ufeff"); err != nil {
		return err
	}
	return WriteRows(output, rows...)
}

// WriteRows appends rows to a CSV file. A cell that a spreadsheet would evaluate as a formula gets a leading apostrophe.
func WriteRows(output io.Writer, rows ...[]string) error {
	writer := csv.NewWriter(output)
	for _, row := range rows {
		row = slices.Clone(row)
		for index, cell := range row {
			if strings.IndexAny(cell, "\t\r") == 0 || strings.IndexAny(strings.TrimSpace(cell), "=+-@") == 0 {
				row[index] = "'" + cell
			}
		}
		if err := writer.Write(row); err != nil {
			return err
		}
	}
	writer.Flush()
	return writer.Error()
}
