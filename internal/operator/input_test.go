package operator

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func writeTestFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestInviteesAsSpreadsheetsSaveThem(t *testing.T) {
	expected := []Invitee{{"Müller, Roth & Co", 120000}, {"Ito", 2000000}}
	for name, content := range map[string]string{
		"plain":                "name,contracts\n\"Müller, Roth & Co\",120000\nIto,2000000\n",
		"Excel":                "\ufeffName,Contract count\r\n\"Müller, Roth & Co\",\"120,000\"\r\nIto,\"2,000,000\"\r\n,\r\n",
		"Windows-1252":         "name,contracts\r\n\"M\xfcller, Roth & Co\",120\xa0000\r\nIto,2000000\r\n",
		"German Excel":         "sep=;\nFirm;Contracts\nMüller, Roth & Co;120.000\nIto;2.000.000,00",
		"tabs":                 "\tcontracts\tname\n\t120\u202f000\tMüller, Roth & Co\n\t2 000 000\tIto\n",
		"title and empty rows": "The \"A\" list, 2027\n\nname,city,contracts\n\n\"Müller, Roth & Co\",Bonn,120000.0\n,,\nIto,,2000000\n",
		"spaces and NFD":       " NAME , contract_count \n \"Mu\u0308ller,\u00a0Roth\n& Co\", 120000 \nIto ,2'000'000\n",
		"R and old macOS":      "\"\",\"name\",\"contracts\"\r\"1\",\"Müller, Roth & Co\",1.2e+05\r\"2\",\"Ito\",2e+06\r",
		"repeated header":      "name,contracts\n\"Müller, Roth & Co\",120000\nname,contracts\nIto,2000000\n",
	} {
		actual, err := ReadInvitees(writeTestFile(t, content))
		require.NoError(t, err, name)
		require.Equal(t, expected, actual, name)
	}
}

func TestWindows1252ThatPartlyReadsAsUTF8IsRead(t *testing.T) {
	invitees, err := ReadInvitees(writeTestFile(t, "name,contracts\nM\xfcller,1\nWei\xdf\x96Koch,2\nNESTL\xc9\x92S,3"))
	require.NoError(t, err)
	require.Equal(t, []Invitee{{"Müller", 1}, {"Weiß–Koch", 2}, {"NESTLÉ’S", 3}}, invitees)
	invitees, err = ReadInvitees(writeTestFile(t, "name,contracts\nWei\xdf\x96Koch,2")) // It is valid UTF-8.
	require.NoError(t, err)
	require.Equal(t, []Invitee{{"Weiß–Koch", 2}}, invitees)
	invitees, err = ReadInvitees(writeTestFile(t, "name,contracts\nGBɛKO,1\nKPɔ,2"))
	require.NoError(t, err)
	require.Equal(t, []Invitee{{"GBɛKO", 1}, {"KPɔ", 2}}, invitees)
}

// A wrong guess would store names that cannot be changed.
func TestUTF8WithAnInvalidByteIsRefusedWithTheRemedy(t *testing.T) {
	for _, name := range []string{"Müller", "Kɔnɛ", "Ɗanɗago", "ߒߞߏ", "Wei\xdf\x96Köch", "AİB"} {
		_, err := ReadInvitees(writeTestFile(t, "name,contracts\nM\xfcller,1\n"+name+",2"))
		require.ErrorContains(t, err, `line 2 is not UTF-8, but other text in the file reads as UTF-8; check the names, and save the file as "CSV UTF-8"`, name)
	}
}

func TestAmbiguousInviteesAreRefused(t *testing.T) {
	for content, expected := range map[string]string{
		"":                                   `no header row with the columns "name,contracts"`,
		"A,1\nname,contracts\nB,2":           `:1: "A" with 1 contracts is above the header`,
		"name,contracts\nMüller,1\nB\xa0,2":  "line 3 is not UTF-8",
		"name,contracts\n":                   "0 rows",
		"name,firm,contracts\nA,B,1":         `both "name" and "firm"`,
		"name,contracts\nM\x81ller,1":        "CSV UTF-8",
		"name,contracts\nA,120,000":          "line 2 has 3 cells",
		"name,contracts\nA,120.000":          "thousands or decimals",
		"name;contracts\nA;120,000":          "thousands or decimals",
		"name,contracts\nA,1.25E+01":         "not a whole number",
		"name,contracts\nA,-5":               "not a whole number",
		"name,contracts\nA,0":                "expected 1 to",
		"name,contracts\nA,5000000000":       "expected 1 to",
		"name,contracts\nA":                  `:2: contracts of "A"`,
		"name,contracts\n,5":                 ":2: name",
		"name,contracts\nA,1\nB,2\nA ,3":     `:4: name "A" is also on line 2`,
		"name,contracts\nA,1\nA\u200b,3":     `is also on line 2`,
		"name,contracts\nA,1\nTotal\u200b,1": "sum of other rows",
		"name,contracts\n\u200b,5":           ":2: name",
		"name,contracts\nA,1\nB,2\nTotal,3":  "sum of other rows",
		"name,contracts\n\"A,1\nB,2\nC,3\n":  `missing " in quoted-field`,
		"name,contracts\nA\x1b[31m,1\nB,2\n": "control character",
	} {
		_, err := ReadInvitees(writeTestFile(t, content))
		require.ErrorContains(t, err, expected, "%q", content)
	}
}

func TestRunSettingsOverrideInOrder(t *testing.T) {
	path := writeTestFile(t, "rounds = 5\ndeadline_seconds = 90\n[learning]\ngain = 3\n")
	actual, err := OverrideRunSettings(protocol.GetDefaultRunSettings(), path, []string{"rounds=7", "learning.decay=1"})
	require.NoError(t, err)
	expected := protocol.GetDefaultRunSettings()
	expected.Rounds, expected.DurationSeconds, expected.DeadlineSeconds, expected.Learning.Gain, expected.Learning.Decay = 7, 0, 90, 3, 1
	require.Equal(t, expected, actual)

	for assignment, expectedMessage := range map[string]string{
		"gain=3": `unknown key "gain"`, "rounds": "expected KEY=VALUE", "quorum_percent=101": "quorum_percent is 101",
	} {
		_, err := OverrideRunSettings(protocol.GetDefaultRunSettings(), "", []string{assignment})
		require.ErrorContains(t, err, expectedMessage)
		require.Empty(t, protocol.GetCode(err), "a local error is not a refusal by the cluster")
	}
}

func TestVersionDivergenceIsAcceptedOnlyAsZero(t *testing.T) {
	settings := protocol.GetDefaultRunSettings()
	actual, err := OverrideRunSettings(settings, writeTestFile(t, "[learning]\nversion_divergence = 0.0\n"), nil)
	require.NoError(t, err)
	require.Equal(t, settings, actual)
	_, err = OverrideRunSettings(settings, "", []string{"learning.version_divergence=0.1"})
	require.ErrorContains(t, err, "learning.delta_bound_ratio")

	settings.Learning.VersionDivergence = 0.1
	_, err = OverrideRunSettings(settings, "", []string{"rounds=7"})
	require.NoError(t, err, "a stored value must not prevent an update of the run")
}
