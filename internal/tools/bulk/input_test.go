package bulk

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// readAll returns each row as "key=value".
func readAll(input io.Reader, options InputOptions) ([]string, error) {
	return readInputs(options, newInput("", input))
}

func newInput(name string, input io.Reader) Input {
	return Input{Name: name, Open: func() (io.Reader, error) { return input, nil }}
}

func readInputs(options InputOptions, inputs ...Input) (rows []string, err error) {
	reader := NewReader(options, inputs...)
	for err == nil {
		var row Row
		if row, err = reader.ReadRow(); err == nil {
			rows = append(rows, string(row.Key)+"="+string(row.Value))
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return rows, err
}

func encodeUTF16(t *testing.T, endianness unicode.Endianness, policy unicode.BOMPolicy, text string) string {
	t.Helper()
	encoded, err := unicode.UTF16(endianness, policy).NewEncoder().String(text)
	testkit.RequireNoError(t, err)
	return encoded
}

func TestEquivalentInputs(t *testing.T) {
	const plain = "key,value\na,Zürich\nb,\"x, y\"\n"
	for name, test := range map[string]struct {
		input   string
		options InputOptions
	}{
		"plain":              {input: plain},
		"byte order mark":    {input: "\ufeff" + plain},
		"CRLF":               {input: strings.ReplaceAll(plain, "\n", "\r\n")},
		"many empty lines":   {input: strings.Replace(plain, "\n", strings.Repeat("\n", maxRecordBytes+1), 1)},
		"no final newline":   {input: strings.TrimSpace(plain)},
		"Excel Unicode text": {input: encodeUTF16(t, unicode.LittleEndian, unicode.UseBOM, "Key\tValue\r\na\tZürich\r\nb\tx, y\r\n")},
		"UTF-16BE":           {input: encodeUTF16(t, unicode.BigEndian, unicode.UseBOM, plain)},
		"UTF-16 without BOM": {encodeUTF16(t, unicode.LittleEndian, unicode.IgnoreBOM, plain), InputOptions{Charset: "utf-16le"}},
		"Windows-1252":       {strings.ReplaceAll(plain, "ü", "\xfc"), InputOptions{Charset: "windows-1252"}},
		"semicolons":         {input: "sep=;\nKEY;VALUE\na;Zürich\nb;x, y\n"},
		"pipes, reordered":   {input: "value|key\nZürich|a\nx, y|b\n"},
		"title and gaps":     {input: "Key report \"Q1\",,\nKey,,\n,,\n\n Key ,Value,\na,Zürich,\n,,\n  \nb,\"x, y\",\n"},
		"padded cells":       {input: "key, value\na, Zürich\nb, \"x, y\"\n"},
		"trimmed cells":      {"key,value\n a ,Zürich \nb,\"x, y\"\n", InputOptions{TrimSpaces: true}},
		"no header":          {"\na;Zürich\nb;x, y\n", InputOptions{Columns: []string{"key", "value"}}},
		"named columns":      {"Shipment ID,City,Notes\na,Zürich,\nb,\"x, y\",late\n", InputOptions{KeyColumns: []string{"shipment_id"}, ValueColumn: "city"}},
		"base64":             {"key,value\nYQ==,WsO8cmljaA==\nYg==,eCwgeQ==\n", InputOptions{IsBase64: true}},
		"JSON Lines": {input: "\ufeff" + `{"key":"a","value":"Z\u00fcrich","timestamp":"1"}` + "\r\n\n" +
			` {"Value": "eCwgeQ==", "Key": "Yg==", "encoding": "base64"}`},
	} {
		rows, err := readAll(strings.NewReader(test.input), test.options)
		if expected := []string{"a=Zürich", "b=x, y"}; err != nil || !slices.Equal(rows, expected) {
			t.Errorf("%s: rows are %q with error %v, expected %q", name, rows, err, expected)
		}
	}
}

func TestValues(t *testing.T) {
	for _, test := range []struct {
		input    string
		options  InputOptions
		expected string
	}{
		{"key,value\na,\n", InputOptions{}, "a="},
		{"key,value\na,\" two\nlines \"\n", InputOptions{}, "a= two\nlines "},
		{"key\tvalue\na\t{\"size\":5}\n", InputOptions{LazyQuotes: true}, `a={"size":5}`},
		{"ID;Weight;\n007;1.204,5;\n", InputOptions{KeyColumns: []string{"id"}, KeyPrefix: "shipment/"}, `shipment/007={"ID":"007","Weight":"1.204,5"}`},
		{"key,value,currency\na,10,EUR\n", InputOptions{IsWholeRow: true}, `a={"key":"a","value":"10","currency":"EUR"}`},
		{`{"key": "a", "value": {"weight": 1.50, "id": 12345678901234567890}}`, InputOptions{}, `a={"weight":1.50,"id":12345678901234567890}`},
		{"key,value\r\na,\"5\"\" pipe\r\nbent\"\r\n", InputOptions{LazyQuotes: true}, "a=5\" pipe\r\nbent"},
		{"#,€\n1,5\n", InputOptions{KeyColumns: []string{"#"}}, `1={"#":"1","€":"5"}`},
		{"stop,route,value\n3,I-10/E,held\n", InputOptions{KeyColumns: []string{"route", "stop"}, KeyPrefix: "stop/"}, "stop/I-10%2FE/3=held"},
		{"id,metric,n\n7,total,1\n", InputOptions{KeyColumns: []string{"id", "metric"}}, `7/total={"id":"7","metric":"total","n":"1"}`},
		{"file,encoding,value\na,gzip,b\n", InputOptions{KeyColumns: []string{"file", "encoding"}}, "a/gzip=b"},
		{"a,b,value\nLw==,JQ==,eA==\n", InputOptions{KeyColumns: []string{"a", "b"}, IsBase64: true}, "%2F/%25=x"},
		{`{"stop": 3, "route": "50%", "value": "held"}`, InputOptions{KeyColumns: []string{"route", "stop"}}, "50%25/3=held"},
		{`{"id": 12345678901234567890, "legs": [1, null]}`, InputOptions{KeyColumns: []string{"id"}}, `12345678901234567890={"id":12345678901234567890,"legs":[1,null]}`},
	} {
		if rows, err := readAll(strings.NewReader(test.input), test.options); err != nil || !slices.Equal(rows, []string{test.expected}) {
			t.Errorf("input %q: rows are %q with error %v, expected %q", test.input, rows, err, test.expected)
		}
	}
}

func TestInvalidInputs(t *testing.T) {
	const validLine = `{"key":"a","value":"b"}` + "\n"
	for _, test := range []struct{ input, expectedMessage string }{
		{" \n", "the input is empty"},
		{"PK\x03\x04\x14\x00\x06\x00", "save a workbook as CSV"},
		{"id,status\n1,held\n", `line 1 has ["id" "status"]; name the key's column with --key-column`},
		{"key,value\ra,b\r", "line 1: lines end with CR alone"},
		{"key,value,notes\n", "line 1: there is a column \"value\", and also [\"notes\"]"},
		{"key,value,#\n", `there is a column "value", and also ["#"]`},
		{"key,value,value\n", `columns "value" and "value" both match`},
		{"a,1\nb,2\nkey,value\nz,3\n", `line 1: ["a" "1"] looks like a row, but is above the header on line 3`},
		{validLine + `{"KEY":"a","Key":"b","value":""}`, `line 2: columns "KEY" and "Key" both match`},
		{validLine + `{"key":"a","value":{"n":1,"n":2}}`, "line 2: invalid JSON at byte 27: duplicate"},
		{"KEY,Key,value\n", `columns "KEY" and "Key" both match`},
		{"key,city,city\n", `column "city" appears twice`},
		{"title\n\nkey,value\na,\"1\n2\"\nb,x,y\n", "line 6: the row has 3 cells, expected 2"},
		{"key,value\na\n", `line 2: the row has 1 cells, and none for column "value"`},
		{"key,,value\na,x,b\n", `line 2: cell 2 is "x", but its column has no name`},
		{"key,value\n,b\n", "line 2: the key is empty"},
		{"key,value\na ,b\n", "line 2: key \"a \" starts or ends with white space"},
		{"key,value\n1.23457E+11,b\n", "a spreadsheet has rounded"},
		{"key,weight\na,1\nTotal,1\n", `line 3: key "Total" marks a summary row`},
		{"key,value\na,Z\xfcrich\n", "line 2: the text is not valid UTF-8"},
		{"\ufeffkey,value\na,Z\xfcrich\n", "line 2: the text is not valid UTF-8"},
		{"key,value\na,5\" pipe\n", "line 2: an unquoted cell has a quote; quote the cell, or pass --lazy-quotes"},
		{"key,value\na,\"open\nb,c\n", "line 2: a cell starts with a quote that does not end"},
		{"key,value\n" + strings.Repeat("k", 4097) + ",b\n", "line 2: key has 4097 bytes"},
		{"key,value\na," + strings.Repeat("v", 1<<20+1) + "\n", "line 2: value has 1048577 bytes"},
		{"[" + validLine + "]", "line 1: found a JSON array"},
		{validLine + "{\n", "line 2: the JSON object does not end on its line"},
		{validLine + `{"key":"a","value":"b"} x`, `line 2: " x" follows the object`},
		{validLine + `{"key":"a","value":"\ud800"}`, "line 2: invalid JSON"},
		{validLine + `{"key":"a","key":"b","value":""}`, "line 2: invalid JSON at byte 12: duplicate"},
		{validLine + `{"key":"a","value":null}`, "line 2: value is null"},
		{validLine + `{"key":1.5,"value":""}`, "line 2: key is 1.5, expected a string or an integer"},
		{validLine + `{"key":"a","status":"held"}`, `line 2: there is no member "value"`},
		{validLine + `{"value":"b"}`, `line 2: there is no column "key"`},
		{validLine + `{"key":"a","value":"b","encoding":"hex"}`, `line 2: encoding is "hex"`},
		{validLine + `{"key":"!","value":"","encoding":"base64"}`, `line 2: key "!": illegal base64`},
		{`{"tidemark_export":2}`, "format version 2"},
	} {
		if _, err := readAll(strings.NewReader(test.input), InputOptions{}); err == nil || !strings.Contains(err.Error(), test.expectedMessage) {
			t.Errorf("input %.60q: error is %v, expected %q", test.input, err, test.expectedMessage)
		}
	}
}

func TestInputsThatTheirOptionsMakeInvalid(t *testing.T) {
	composite, lazy := InputOptions{KeyColumns: []string{"a", "b"}}, InputOptions{LazyQuotes: true}
	for _, test := range []struct {
		input           string
		options         InputOptions
		expectedMessage string
	}{
		{"a,c,value\n", composite, `there is no column "b"`},
		{"a,b,value\n", InputOptions{KeyColumns: []string{"a", "A"}}, `--key-column names column "a" twice`},
		{"a,b,value\n1,1,x\n,2,x\n", composite, `line 3: the key is empty in column "a"`},
		{`{"a":"","b":"","n":1}`, composite, "line 1: the key is empty"},
		{"a,b,n\n1,2,3\nTotal,2,3\n", composite, `line 3: key "Total" marks a summary row`},
		{"a,b,n\n1,2 ,3\n", composite, `line 2: key "2 " starts or ends with white space`},
		{`{"a":1,"b":null,"n":1}`, composite, "line 1: key is null"},
		{"key,value\na,\"5 inch\nb,c\n", lazy, "line 2: a cell starts with a quote that does not end"},
		{"key,value\nz,5\" pipe\na,\"5 inch\nb,\"c\"\nd,e\n", lazy, "line 3: a cell starts with a quote that does not end"},
	} {
		if _, err := readAll(strings.NewReader(test.input), test.options); err == nil || !strings.Contains(err.Error(), test.expectedMessage) {
			t.Errorf("input %q: error is %v, expected %q", test.input, err, test.expectedMessage)
		}
	}
}

func TestDifferentTuplesGiveDifferentKeys(t *testing.T) {
	parts := []string{"", "a", "/", "a/", "/a", "%", "%2F", "%25", "2F", "%252F"}
	tuplesByKey := map[string][3]string{}
	for i := range len(parts) * len(parts) * len(parts) {
		tuple := [3]string{parts[i%len(parts)], parts[i/len(parts)%len(parts)], parts[i/len(parts)/len(parts)]}
		key := string(appendKey(nil, [][]byte{[]byte(tuple[0]), []byte(tuple[1]), []byte(tuple[2])}))
		if other, exists := tuplesByKey[key]; exists {
			t.Fatalf("%q and %q both give the key %q", other, tuple, key)
		}
		tuplesByKey[key] = tuple
	}
}

// infiniteReader returns the letter x forever.
type infiniteReader struct{}

func (infiniteReader) Read(buffer []byte) (int, error) {
	return copy(buffer, bytes.Repeat([]byte("x"), len(buffer))), nil
}

func TestUnterminatedRecordFails(t *testing.T) {
	for _, start := range []string{"key,value\na,\"", "key,value\na,", "\n{\"key\":\""} {
		_, err := readAll(io.MultiReader(strings.NewReader(start), infiniteReader{}), InputOptions{})
		if err == nil || !strings.HasPrefix(err.Error(), "line 2: ") {
			t.Errorf("input %q: error is %v, expected one for line 2", start, err)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add("title\nKey;Value;\na;\"b\"\n", false)
	f.Add("key,city,\na,b\n", true)
	f.Add(`{"key":"YQ==","value":"","encoding":"base64"}`, false)
	f.Add(`{"tidemark_export":1}`+"\n"+`{"tidemark_export_end":true}`, false)
	f.Fuzz(func(t *testing.T, input string, isLazy bool) {
		rows, err := readAll(strings.NewReader(input), InputOptions{LazyQuotes: isLazy})
		if len(rows) > 1+strings.Count(input, "\n") {
			t.Errorf("%d rows (error: %v), expected at most one per line", len(rows), err)
		}
	})
}

func BenchmarkReader(b *testing.B) {
	const rowCount = 100_000
	notes := strings.Repeat("x", 200)
	for name, input := range map[string]string{
		"csv":   "key,status,origin,notes\n" + strings.Repeat(`shipment/0000000042,in transit,"Houston, TX",`+notes+"\n", rowCount),
		"jsonl": strings.Repeat(`{"key":"shipment/0000000042","value":"{\"status\":\"in transit\",\"notes\":\"`+notes+`\"}"}`+"\n", rowCount),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				reader := NewReader(InputOptions{}, newInput("", strings.NewReader(input)))
				var err error
				for err == nil {
					_, err = reader.ReadRow()
				}
				if !errors.Is(err, io.EOF) {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.N*rowCount)/b.Elapsed().Seconds(), "rows/s")
		})
	}
}
