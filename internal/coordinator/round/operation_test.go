package round_test

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
)

func TestEveryPointerFieldOfACommandIsSupported(t *testing.T) {
	for field := range reflect.TypeFor[round.Command]().Fields() {
		if field.Type.Kind() == reflect.Pointer {
			command := &round.Command{FormatVersion: round.FormatVersion}
			reflect.ValueOf(command).Elem().FieldByIndex(field.Index).Set(reflect.New(field.Type.Elem()))
			require.True(t, command.IsSupported(), field.Name)
		}
	}
}
