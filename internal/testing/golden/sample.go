package golden

import (
	"fmt"
	"go/token"
	"hash/crc32"
	"reflect"
	"regexp"
	"slices"
	"strings"
)

// elementCount is the length of each slice and map in a sample.
const elementCount = 2

// sample has a nonzero value in every field, exported or not, except the one at zeroPath.
type sample[T any] struct {
	value    *T
	zeroPath string
}

// listSamples returns the complete sample, then a variant for each boolean and each enumeration, in which that is zero.
func listSamples[T any](typePrefixes []string) (samples []sample[T]) {
	complete := filler{typePrefixes: typePrefixes}
	complete.fillValue(reflect.ValueOf(new(T)).Elem(), "sample")
	for _, path := range append([]string{""}, complete.flagPaths...) {
		value := new(T)
		(&filler{zeroPath: path, typePrefixes: typePrefixes}).fillValue(reflect.ValueOf(value).Elem(), "sample")
		samples = append(samples, sample[T]{value, path})
	}
	return samples
}

type filler struct {
	// typePrefixes are the arguments of File.IgnoreExportOf.
	typePrefixes []string
	zeroPath     string
	// flagPaths lists the visited fields that all get the same value.
	flagPaths []string
	// enclosingTypes ends the recursion of a type that contains itself.
	enclosingTypes []reflect.Type
}

// fillValue derives each value from the field names in path, so that a new field changes no other.
// It leaves interfaces and functions nil.
func (f *filler) fillValue(value reflect.Value, path string) {
	if path == f.zeroPath {
		return
	}
	number := 1 + crc32.ChecksumIEEE([]byte(path))%10_000
	switch kind := value.Kind(); {
	case kind == reflect.Bool:
		value.SetBool(true)
		f.flagPaths = append(f.flagPaths, path)
	case kind == reflect.Uint8 && value.Type() != reflect.TypeFor[byte]():
		value.SetUint(1)
		f.flagPaths = append(f.flagPaths, path)
	case value.CanInt():
		value.SetInt(int64(number))
	case value.CanUint():
		value.SetUint(uint64(number))
	case kind == reflect.String:
		value.SetString(fmt.Sprintf("%04x", number))
	default:
		f.fillElements(value, path)
	}
}

func (f *filler) fillElements(value reflect.Value, path string) {
	switch value.Kind() {
	case reflect.Pointer:
		value.Set(f.createValue(value.Type().Elem(), path).Addr())
	case reflect.Struct:
		if slices.Contains(f.enclosingTypes, value.Type()) {
			return
		}
		f.enclosingTypes = append(f.enclosingTypes, value.Type())
		for field, element := range value.Fields() {
			f.fillValue(reflect.NewAt(field.Type, element.Addr().UnsafePointer()).Elem(), path+"."+f.getFieldName(value.Type(), field))
		}
		f.enclosingTypes = f.enclosingTypes[:len(f.enclosingTypes)-1]
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), elementCount, elementCount))
		fallthrough
	case reflect.Array:
		for i := range value.Len() {
			f.fillValue(value.Index(i), fmt.Sprint(path, i))
		}
	case reflect.Map:
		value.Set(reflect.MakeMap(value.Type()))
		for i := range elementCount {
			value.SetMapIndex(f.createValue(value.Type().Key(), fmt.Sprint(path, "key", i)), f.createValue(value.Type().Elem(), fmt.Sprint(path, i)))
		}
	default:
	}
}

func (f *filler) createValue(valueType reflect.Type, path string) reflect.Value {
	value := reflect.New(valueType).Elem()
	f.fillValue(value, path)
	return value
}

// firstWord matches the start of ID, HTTPAddress and NodeID that differs in their unexported spelling.
var firstWord = regexp.MustCompile(`^(ID|HTTP|.)`)

func (f *filler) getFieldName(owner reflect.Type, field reflect.StructField) string {
	isListed := slices.ContainsFunc(f.typePrefixes, func(prefix string) bool { return strings.HasPrefix(owner.String(), prefix) })
	if isListed && token.IsExported(owner.Name()) && !field.Anonymous {
		return firstWord.ReplaceAllStringFunc(field.Name, strings.ToLower)
	}
	return field.Name
}
