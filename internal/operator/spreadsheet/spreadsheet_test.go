package spreadsheet

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormulasAreWrittenAsText(t *testing.T) {
	var output strings.Builder
	require.NoError(t, WriteTable(&output, [][]string{{"=1+1", "+1", "-1", "@SUM(A1)", "\tx", " =1", "a-b", "", "x,y"}}))
	require.Equal(t, "\ufeff'=1+1,'+1,'-1,'@SUM(A1),'\tx,' =1,a-b,,\"x,y\"\n", output.String())
}
