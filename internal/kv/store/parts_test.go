package store

import (
	"math"
	"reflect"
	"testing"
)

// A part that pointed to a higher one, or a replica that pointed to any, would make the store one object again.
func TestPartsAreLayered(t *testing.T) {
	layers := map[reflect.Type]int{reflect.TypeFor[Store](): math.MaxInt, reflect.TypeFor[parts](): math.MaxInt}
	for field := range reflect.TypeFor[parts]().Fields() {
		layers[field.Type] = field.Index[0]
	}
	checkFields := func(owner reflect.Type, ownerLayer int) {
		for field := range owner.Fields() {
			if field.Type.Kind() != reflect.Pointer {
				continue
			}
			if layer, isPart := layers[field.Type.Elem()]; isPart && layer >= ownerLayer {
				t.Errorf("%s.%s points to %s, which is not below it", owner.Name(), field.Name, field.Type.Elem().Name())
			}
		}
	}
	for field := range reflect.TypeFor[parts]().Fields() {
		checkFields(field.Type, field.Index[0])
	}
	checkFields(reflect.TypeFor[localReplica](), 0)
}

func TestAllPartsAreConnected(t *testing.T) {
	for part, value := range reflect.ValueOf(&openEmptyStore(t).parts).Elem().Fields() {
		for field, dependency := range value.Fields() {
			other, isPart := reflect.TypeFor[parts]().FieldByName(field.Name)
			isDependency := field.Type.Kind() == reflect.Func || isPart && field.Type == reflect.PointerTo(other.Type)
			if isDependency && dependency.IsNil() {
				t.Errorf("connectParts does not set %s.%s", part.Name, field.Name)
			}
		}
	}
}
