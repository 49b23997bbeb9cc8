package bulk

import (
	"bufio"
	"encoding/csv"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The inputs are one table, as PostgreSQL 18, MariaDB 10.11 and SQLite 3.53 have written it.
func TestDatabaseExportsAreReadExactlyOrRefused(t *testing.T) {
	columns := []string{"key", "value"}
	expected := []string{
		"a=plain", "b=two\nlines", `c=C:\new\table`, "d=tab\there", `e=say "hi", ok`, "f=", `g="quoted"`, `h=\N`,
		"i=Zürich ", `j=ends\`, "k=cr\r\nlf",
	}
	for name, test := range map[string]struct {
		input   string
		options InputOptions
	}{
		"COPY": {
			"key\tvalue\na\tplain\nb\ttwo\\nlines\nc\tC:\\\\new\\\\table\nd\ttab\\there\ne\tsay \"hi\", ok\n" +
				"f\t\ng\t\"quoted\"\nh\t\\\\N\ni\tZürich \nj\tends\\\\\nk\tcr\\r\\nlf\n",
			InputOptions{Format: FormatEscaped},
		},
		"COPY with commas": {
			"key,value\na,plain\nb,two\\nlines\nc,C:\\\\new\\\\table\nd,tab\\there\ne,say \"hi\"\\, ok\n" +
				"f,\ng,\"quoted\"\nh,\\\\N\ni,Zürich \nj,ends\\\\\nk,cr\\r\\nlf\n",
			InputOptions{Format: FormatEscaped},
		},
		"COPY CSV": {
			"key,value\na,plain\nb,\"two\nlines\"\nc,C:\\new\\table\nd,tab\there\ne,\"say \"\"hi\"\", ok\"\n" +
				"f,\"\"\ng,\"\"\"quoted\"\"\"\nh,\\N\ni,Zürich \nj,ends\\\nk,\"cr\r\nlf\"\n",
			InputOptions{Format: FormatCSV, IsNullLiteral: true},
		},
		"mysql --batch": {
			"key\tvalue\na\tplain\nb\ttwo\\nlines\nc\tC:\\\\new\\\\table\nd\ttab\\there\ne\tsay \"hi\", ok\n" +
				"f\t\ng\t\"quoted\"\nh\t\\\\N\ni\tZürich \nj\tends\\\\\nk\tcr\r\\nlf\n",
			InputOptions{Format: FormatEscaped},
		},
		"OUTFILE": {
			"a\tplain\nb\ttwo\\\nlines\nc\tC:\\\\new\\\\table\nd\ttab\\\there\ne\tsay \"hi\", ok\n" +
				"f\t\ng\t\"quoted\"\nh\t\\\\N\ni\tZürich \nj\tends\\\\\nk\tcr\r\\\nlf\n",
			InputOptions{Format: FormatEscaped, Columns: columns},
		},
		"OUTFILE with CRLF": {
			"a,plain\r\nb,two\nlines\r\nc,C:\\\\new\\\\table\r\nd,tab\there\r\ne,say \"hi\"\\, ok\r\n" +
				"f,\r\ng,\"quoted\"\r\nh,\\\\N\r\ni,Zürich \r\nj,ends\\\\\r\nk,cr\\\r\nlf\r\n",
			InputOptions{Format: FormatEscaped, Columns: columns},
		},
		"OUTFILE ENCLOSED BY": {
			"\"a\",\"plain\"\n\"b\",\"two\\\nlines\"\n\"c\",\"C:\\\\new\\\\table\"\n\"d\",\"tab\there\"\n\"e\",\"say \\\"hi\\\", ok\"\n" +
				"\"f\",\"\"\n\"g\",\"\\\"quoted\\\"\"\n\"h\",\"\\\\N\"\n\"i\",\"Zürich \"\n\"j\",\"ends\\\\\"\n\"k\",\"cr\r\\\nlf\"\n",
			InputOptions{Format: FormatEscapedCSV, Columns: columns},
		},
		"sqlite3 -tabs": {
			"key\tvalue\na\tplain\nb\t\"two\nlines\"\nc\tC:\\new\\table\nd\t\"tab\there\"\ne\t\"say \"\"hi\"\", ok\"\n" +
				"f\t\"\"\ng\t\"\"\"quoted\"\"\"\nh\t\\N\ni\t\"Zürich \"\nj\tends\\\nk\t\"cr\r\nlf\"\n",
			InputOptions{Format: FormatCSV, IsNullLiteral: true},
		},
	} {
		if rows, err := readAll(strings.NewReader(test.input), test.options); err != nil || !slices.Equal(rows, expected) {
			t.Errorf("%s: rows are %q with error %v, expected %q", name, rows, err, expected)
		}
		test.options.Format = FormatAuto
		if _, err := readAll(strings.NewReader(test.input), test.options); err == nil || !strings.Contains(err.Error(), escapedFormatHint) {
			t.Errorf("%s without a format: error is %v, expected %q", name, err, escapedFormatHint)
		}
	}
}

func TestAmbiguousDialectsAreRefused(t *testing.T) {
	for _, test := range []struct {
		input           string
		format          Format
		expectedMessage string
	}{
		{"key\tvalue\na\tx\\ny\nb\tC:\\\\Users\n", FormatAuto, "line 2: `\\n` may be a backslash escape"},
		{"key\tvalue\na\t\"x\"\n", FormatAuto, `line 2: the quotes around "x" may belong to the value`},
		{"key|value\na|\"x\"\n", FormatAuto, "line 2: the quotes"},
		{"key,value\na,\\N\n", FormatCSV, `line 2: cell 2 is \N; pass --null`},
		{"key\tvalue\na\tNULL\n", FormatEscaped, "line 2: cell 2 is NULL; pass --null"},
		{"key\tvalue\na\t\\N\n", FormatEscaped, "line 2: the value is null"},
		{"key\tvalue\n\\N\t1\n", FormatEscaped, "line 2: the key is null"},
		{"key\tvalue\na\tC:\\Users\n", FormatEscaped, "line 2: `\\U` is no backslash escape"},
		{"key\tvalue\na\tx\r\n", FormatEscaped, "line 2: only one of this row and the first ends with CRLF"},
		{"key\tvalue\r\na\tx\n", FormatEscaped, "line 2: only one of this row"},
		{"key|value\na|x\r\n", FormatUnquoted, "line 2: only one of this row"},
		{"key|value\r\na|x\n", FormatUnquoted, "line 2: only one of this row"},
		{"key\tvalue\nshipment\t\x00\n", FormatUnquoted, "line 2: cell 2 is a NUL"},
		{"key|value\na|1\n(1 row)\n", FormatAuto, `line 3: "(1 row)" is the footer`},
		{"key,value\n---,-----\na,1\n", FormatAuto, "line 2: the table is formatted for display"},
		{"'key','value'\n'a','1'\n", FormatAuto, "line 1: the cells are in single quotes"},
		{`{"key":"b","value":"two\\nlines"}`, FormatAuto, "line 1: every backslash is doubled"},
		{`{"key":"e","value":"say \\"hi\\""}`, FormatJSONLines, "line 1: every backslash is doubled"},
		{"# Shipments\n" + `{"key":"a","value":"1"}`, FormatAuto, `line 1: found "# Shipments", expected one JSON object`},
		{"```json\n" + `{"key":"a","value":"1"}`, FormatAuto, "line 1: found \"```json\", expected one JSON object"},
	} {
		rows, err := readAll(strings.NewReader(test.input), InputOptions{Format: test.format})
		if err == nil || !strings.HasPrefix(err.Error(), test.expectedMessage) {
			t.Errorf("input %q: rows are %q with error %v, expected %q", test.input, rows, err, test.expectedMessage)
		}
	}
}

func TestUnquotedExportIsRefusedIfAValueWouldBeTruncated(t *testing.T) {
	for suffix, expectedMessage := range map[string]string{
		"\n": "the line is blank", "\n\n": "the line is blank", "\n ": "the line is blank", "\n|": "the line is blank",
		"|": " cells", "| ": " cells", "||": " cells", "\r": "ends with CRLF", "\r\n": "ends with CRLF",
	} {
		for _, rowsText := range []string{"a|x" + suffix + "\n", "a|x" + suffix + "\nb|y\n", "a|x\nb|y" + suffix + "\n"} {
			for _, test := range []struct {
				format    Format
				delimiter string
			}{{FormatAuto, "|"}, {FormatUnquoted, "|"}, {FormatUnquoted, "\t"}, {FormatUnquoted, ","}} {
				input := strings.ReplaceAll("key|value\n"+rowsText, "|", test.delimiter)
				rows, err := readAll(strings.NewReader(input), InputOptions{Format: test.format})
				if err == nil || !strings.Contains(err.Error(), expectedMessage) {
					t.Errorf("input %q as %s: rows are %q with error %v, expected %q", input, test.format, rows, err, expectedMessage)
				}
			}
		}
	}
}

func TestUnquotedExportIsRefusedWithoutAFormat(t *testing.T) {
	for _, delimiter := range []string{"\t", ",", ";"} {
		for _, suffix := range []string{"\n", "\n\n", "\n ", "|", "| ", "||", "\r", "\r\n"} {
			inputs := []string{"a|x" + suffix + "\nb|y\n", "a|x\nb|y" + suffix + "\nc|z\n"}
			// Ordinary CSV can end with blank lines.
			if delimiter == "\t" || suffix[0] != '\n' {
				inputs = append(inputs, "a|x\nb|y"+suffix+"\n")
			}
			for _, rowsText := range inputs {
				input := strings.ReplaceAll("key|value\n"+rowsText, "|", delimiter)
				if rows, err := readAll(strings.NewReader(input), InputOptions{}); err == nil || !strings.Contains(err.Error(), "quote") {
					t.Errorf("input %q: rows are %q with error %v, expected an error that asks for quotes", input, rows, err)
				}
			}
		}
	}
}

func TestContentOrOptionsResolveTheDialect(t *testing.T) {
	for _, test := range []struct {
		input    string
		options  InputOptions
		expected []string
	}{
		{"key,value\na,C:\\new\nb,C:\\Users\n", InputOptions{}, []string{`a=C:\new`, `b=C:\Users`}},
		{"\"key\"\t\"value\"\na\t\"x\"\n", InputOptions{}, []string{"a=x"}},
		{"key|value\na|\"x\"\nb|\"y|z\"\n", InputOptions{}, []string{"a=x", "b=y|z"}},
		{"key|value\na|\"x\\n\"\n", InputOptions{Format: FormatUnquoted}, []string{`a="x\n"`}},
		{"key|value\n\na|x\nb|\n", InputOptions{Format: FormatUnquoted}, []string{"a=x", "b="}},
		{"key|value|\r\na|x|\r\n", InputOptions{}, []string{"a=x"}},
		{"key|value\na|x|\r\n\n", InputOptions{Format: FormatCSV}, []string{"a=x"}},
		{"key|value\na|x\n\nb|\"y|z\"\n", InputOptions{}, []string{"a=x", "b=y|z"}},
		{"key\tvalue\r\na\tx\r\n\t\r\nb\ty\r\n", InputOptions{}, []string{"a=x", "b=y"}},
		{"key,value\na,x\n,\nb,y\n\n \n", InputOptions{}, []string{"a=x", "b=y"}},
		{"key;value\r\na;x;\r\nb;y;\r\n\n", InputOptions{}, []string{"a=x", "b=y"}},
		{"key,value\na,x\r\n\nb,\"y,z\"\n", InputOptions{}, []string{"a=x", "b=y,z"}},
		{"key,value\na,x\r\n\nb,y\n", InputOptions{Format: FormatCSV}, []string{"a=x", "b=y"}},
		{"key,value\na,\"NULL\"\n", InputOptions{}, []string{"a=NULL"}},
		{"key,x,y\na,1,NULL\n", InputOptions{ValueColumn: "x"}, []string{"a=1"}},
		{"key,x,y\na,,\"\"\n", InputOptions{NullText: new("")}, []string{`a={"key":"a","x":null,"y":""}`}},
		{"key\tx\ty\na\t\\N\t\\\\N\n", InputOptions{Format: FormatEscaped}, []string{`a={"key":"a","x":null,"y":"\\N"}`}},
		{"key\tx\na\t\\\\N\n", InputOptions{Format: FormatEscaped, NullText: new(`\N`)}, []string{`a={"key":"a","x":"\\N"}`}},
		{`{"key":"a","value":"C:\\new"}`, InputOptions{Format: FormatJSONLines}, []string{`a=C:\new`}},
		{`{"key":"a","value":"C:\\Users"}`, InputOptions{}, []string{`a=C:\Users`}},
	} {
		if rows, err := readAll(strings.NewReader(test.input), test.options); err != nil || !slices.Equal(rows, test.expected) {
			t.Errorf("input %q: rows are %q with error %v, expected %q", test.input, rows, err, test.expected)
		}
	}
}

func TestDuplicateKeysAreFoundAcrossFiles(t *testing.T) {
	openFiles := func() *Reader {
		return NewReader(InputOptions{}, newInput("a.csv", strings.NewReader("key,value\nx,1\ny,2\n")),
			newInput("b.csv", strings.NewReader("value;key\n3;y\n4;z\n")))
	}
	const expectedMessage = `line 2 of b.csv: key "y" is also on line 3 of a.csv`
	if _, err := PlanImport(t.Context(), openFiles(), PlanOptions{}); err == nil || !strings.HasPrefix(err.Error(), expectedMessage) {
		t.Errorf("error is %v, expected %q", err, expectedMessage)
	}
	plan, err := PlanImport(t.Context(), openFiles(), PlanOptions{KeepsLast: true})
	testkit.RequireNoError(t, err)
	defer plan.Close()
	var values []byte
	for selected, err := range plan.selectRows(openFiles()) {
		testkit.RequireNoError(t, err)
		for _, row := range selected.rows {
			values = append(values, row.Value...)
		}
	}
	if string(values) != "134" {
		t.Errorf("the selected values are %q, expected 1, 3 and 4", values)
	}
}

func FuzzParserMatchesEncodingCSV(f *testing.F) {
	for _, input := range []string{"a,\"b\"\"\nc\",\n", `a,b"`, `"a"b`, `"a`, `\,\N`, strings.Repeat("x", 600) + `,"{""a"":""\"""",""b""}"""`} {
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input string) {
		input = strings.TrimLeft(strings.ReplaceAll(input, "\r", ""), "\n")
		expected, expectedErr := csv.NewReader(strings.NewReader(input)).Read()
		parser := newCSVParser(bufio.NewReader(strings.NewReader(input)), dialect{delimiter: ',', hasQuotes: true})
		if err := parser.readRecord(); (err == nil) != (expectedErr == nil) || err == nil && !slices.Equal(parser.cells, expected) {
			t.Errorf("cells are %q with error %v, expected %q with %v", parser.cells, err, expected, expectedErr)
		}
	})
}

func FuzzPlainMembersMatchTheDecoder(f *testing.F) {
	for _, input := range []string{
		`{"key":"a","value":""}`, `{"key":"a","value":"b"}}`, `{"key":"a","value":"b","c":"d"}`, `{"key":"a","value":"b`, `{"key":"a"}`,
		`{"key":"a\","value":"b"}`, "{\"key\":\"é\t\",\"value\":\"b\"}", "{\"key\":\"abcde\",\"value\":\"\x1f\"}", `{"value":"a","key":"b"}`,
	} {
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input string) {
		shortcut, decoded := &jsonSource{names: []string{"key", "value"}}, &jsonSource{decoder: new(jsontext.Decoder)}
		if !utf8.ValidString(input) || !shortcut.matchPlainMembers([]byte(input)) {
			return
		}
		if err := decoded.readMembers([]byte(input)); err != nil || !slices.Equal(shortcut.names, decoded.names) || !reflect.DeepEqual(shortcut.values, decoded.values) {
			t.Errorf("values are %q, expected %q of %q with error %v", shortcut.values, decoded.values, decoded.names, err)
		}
	})
}
