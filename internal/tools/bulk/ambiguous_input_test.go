package bulk

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestInputsThatWouldDropOrAlterRowsAreRefused(t *testing.T) {
	byID, headless := InputOptions{KeyColumns: []string{"id"}}, InputOptions{Columns: []string{"key", "value"}}
	firstFile := "id,origin,destination\n" + strings.Repeat("1,Miami,Tampa\n", 98)
	for _, test := range []struct {
		input           string
		options         InputOptions
		expectedMessage string
	}{
		{"1,sent,\nid,status,note\n", byID, `line 1: ["1" "sent" ""] looks like a row`},
		{"1,sent,Miami,\nid,status,city\n", byID, "line 1: [\"1\" \"sent\" \"Miami\" \"\"] looks like a row"},
		{"1,sent\nid,status,city,note,eta\n", byID, `line 1: ["1" "sent"] looks like a row`},
		{"\nblocked/1,\nkey,value\n", InputOptions{}, `line 2: ["blocked/1" ""] looks like a row`},
		{"a,5\" pipe\nkey,value\n", InputOptions{LazyQuotes: true}, `line 1: ["a" "5\" pipe"] looks like a row`},
		{"a,1,\n\nkey,value\n", InputOptions{}, `line 1: ["a" "1" ""] looks like a row`},
		{"Sorted by:,id\nDate:,today\nid,status\n1,sent\n", byID, `line 3: ["id" "status"] looks like a header`},
		{firstFile + "id,destination,origin\n", byID, `line 100: ["id" "destination" "origin"] looks like a header`},
		{firstFile + "Origin,ID,City\n", byID, `line 100: ["Origin" "ID" "City"] looks like a header`},
		{firstFile + "id,weight,status\n", byID, `line 100: ["id" "weight" "status"] looks like a header`},
		{"key,value\na,1\n", headless, `line 1: ["key" "value"] looks like a header`},
		{firstFile + "origin,shipment,destination\n", byID, `line 100: ["origin" "shipment" "destination"] looks like a header`},
		{"a,late,1,,\n\nid,status,eta,city,note\n", byID, `line 1: ["a" "late" "1" "" ""] looks like a row`},
		{"\ufeffa,1\r\n\ufeffb,2\r\n", headless, "line 2: the row starts with a byte order mark"},
		{"key,value\r\r\na,\"sent\"\r\r\n", InputOptions{}, "line 1: an unquoted cell has a CR"},
		{"key,value\na,1\nb,2\r\r\n", InputOptions{}, "line 3: an unquoted cell has a CR"},
		{"key,value\na,5\" pipe\nb,\"Atlas\" crate", InputOptions{LazyQuotes: true}, "line 3: a cell starts with a quote"},
		{"key,value\nb,\"Atlas\" or \"Titan\"\n", InputOptions{LazyQuotes: true}, "line 2: a cell starts with a quote"},
		{"key,value\na,\x93\x8c\x8b\n", InputOptions{Charset: "shift_jis"}, "line 2: the text has bytes that are invalid in its character set"},
		{"{\"key\":\"a\",\"value\":\"\xff\"}", InputOptions{Charset: "shift_jis"}, "line 1: the text has bytes that are invalid"},
		{"\xff\xfea\x00,\x00\x00\xd8\n\x00", headless, "line 1: the text has bytes that are invalid"},
		{"key,value\na,Zürich\n", InputOptions{Charset: "windows-1252"}, "the input seems to be UTF-8"},
		{"key,value\na,Zürich\nb,São Paulo\nc,K\xc3\n", InputOptions{Charset: "latin1"}, "the input seems to be UTF-8"},
		{"key,value\n4E+11,sent\n", InputOptions{}, `line 2: key "4E+11" is a number that a spreadsheet has rounded`},
		{"id,city,weight\na,Miami,5\nTotal,,5\n", InputOptions{KeyColumns: []string{"id"}, ValueColumn: "weight"}, `line 3: key "Total" marks a summary row`},
	} {
		if rows, err := readAll(strings.NewReader(test.input), test.options); err == nil || !strings.HasPrefix(err.Error(), test.expectedMessage) {
			t.Errorf("input %.60q: %d rows with error %v, expected %q", test.input, len(rows), err, test.expectedMessage)
		}
	}
}

func TestUnambiguousInputsKeepTheirCells(t *testing.T) {
	for _, test := range []struct {
		input    string
		options  InputOptions
		expected []string
	}{
		{"Shipments of May\nkey,value\ntotal,1\n", InputOptions{}, []string{"total=1"}},
		{"Sorted by:,\nkey,value\na,1\n", InputOptions{}, []string{"a=1"}},
		{"Shipments,\nvalue,key\n1,a\n", InputOptions{}, []string{"a=1"}},
		{"a, 95\nb,100\nkey,  7\n", InputOptions{Columns: []string{"key", "value"}}, []string{"a= 95", "b=100", "key=  7"}},
		{"key, value\r\n\r\na, \"1\r\"\r\nb, \"2\r\r\n\"\r", InputOptions{}, []string{"a=1\r", "b=2\r\r\n"}},
		{"key,value\na,1\n", InputOptions{Charset: "windows-1252"}, []string{"a=1"}},
		{"key,value\na,\xabCAF\xc9\xbb\n", InputOptions{Charset: "windows-1252"}, []string{"a=«CAFÉ»"}},
		{"\ufeffkey,value\na,ü\n", InputOptions{Charset: "windows-1252"}, []string{"a=ü"}},
		{"\ufeffkey,value\na,\ufffd\n", InputOptions{Charset: "shift_jis"}, []string{"a=\ufffd"}},
		{`{"key":"Yg==","value":"Mg==","encoding":"base64","note":"checked"}`, InputOptions{ValueColumn: "value"}, []string{"b=2"}},
	} {
		if rows, err := readAll(strings.NewReader(test.input), test.options); err != nil || !slices.Equal(rows, test.expected) {
			t.Errorf("input %q: rows are %q with error %v, expected %q", test.input, rows, err, test.expected)
		}
	}
}

func TestImportWritesNoValueThatWasNotChecked(t *testing.T) {
	input := []byte("key,value\n")
	for i := range 3 * maxBatchRows {
		input = fmt.Appendf(input, "%d,checked\n", i)
	}
	truncated, _, _ := strings.Cut(string(input), "2000,")
	for _, changed := range []string{strings.Replace(string(input), "\n1500,checked", "\n1500,changed", 1), truncated, string(input) + "a,added\n"} {
		synctest.Test(t, func(t *testing.T) {
			writer := newFakeWriter(func(client.Write) error { return nil })
			if _, _, err := importText(t, writer, string(input), changed, ImportOptions{}); err == nil || err.Error() != errInputChanged.Error() {
				t.Errorf("error is %v, expected %q", err, errInputChanged)
			}
			for key, value := range writer.values {
				if value != "checked" {
					t.Errorf("key %q has the value %q, which was not checked", key, value)
				}
			}
		})
	}
}

func TestTitleAfterAMissingLineBreakJoinsNoCell(t *testing.T) {
	const first, second = "key,value\na,late", "Report\nkey,value\nb,lost\n"
	if rows, err := readAll(strings.NewReader(first+second), InputOptions{}); err == nil || !strings.Contains(err.Error(), concatenationHint) {
		t.Errorf("concatenated: rows are %q with error %v, expected %q", rows, err, concatenationHint)
	}
	rows, err := readInputs(InputOptions{}, newInput("a", strings.NewReader(first)), newInput("b", strings.NewReader(second)))
	testkit.RequireNoError(t, err)
	if expected := []string{"a=late", "b=lost"}; !slices.Equal(rows, expected) {
		t.Errorf("separate: rows are %q, expected %q", rows, expected)
	}
}

func TestConcatenatedTablesAreRefused(t *testing.T) {
	byID := InputOptions{KeyColumns: []string{"id"}}
	for _, test := range []struct {
		input   string
		options InputOptions
	}{
		{"May,\n,\nkey,value\na,1\nJune,\n,\nkey,value\nb,2\n", InputOptions{}},
		{"sep=;\nid;status\na;latesep=;\nid;status\n", byID},
		{"id,status\na,late\ufeffReport\nid,status\n", byID},
		{"id,status\nb,sent\na,lateReport,\n,\nid,status\n", byID},
		{"id,status\na,late\ufeffReport\nMarch,2027\nid,status\n", byID},
		{"id;status\na;latesep=;\nid;status\n", byID},
		{"Report\nid,status\na,lateReport\nid,status\n", byID},
		{"id,status,eta,city\na,late,1,x\nShipments,March,,\n\nid,status,eta,city\n", byID},
		{"key,value\na,1\nkey, value\nb, 2\n", InputOptions{}},
		{"key,value\na,1\nkey, value\nb, \"2\"\n", InputOptions{TrimSpaces: true, LazyQuotes: true}},
		{"key, value\na, 1\nkey,value\nb, 2\n", InputOptions{}},
		{"key,value\na,1\nKey,Value,\nb,2\n", InputOptions{}},
		{"sep=;\nkey;value\na;1\n\ufeffsep=;\nkey;value\nb;2\n", InputOptions{}},
		{"key,value\na,1,\nb,2,\nkey,value\nc,3,\n", InputOptions{}},
		{"key,value\na,1,\nkey,value\nb,2,\n", InputOptions{}},
		{"key, value\r\na, 1\r\n\r\n\ufeffkey, \"value\"\r\nb, 2\r\n", InputOptions{}},
		{"key,value\na,1\nkey, value\nb, 2\n", InputOptions{TrimSpaces: true}},
		{"z,0\na,1" + "b,\n", InputOptions{Columns: []string{"key", "value"}}},
	} {
		if rows, err := readAll(strings.NewReader(test.input), test.options); err == nil {
			t.Errorf("input %q: rows are %q, expected an error", test.input, rows)
		}
	}
}
