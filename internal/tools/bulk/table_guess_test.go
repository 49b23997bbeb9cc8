package bulk

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestTablesWithTwoReadingsAreRefused(t *testing.T) {
	byID := InputOptions{KeyColumns: []string{"id"}}
	for _, test := range []struct {
		input           string
		options         InputOptions
		expectedMessage string
	}{
		{"key\tvalue\na\t\"\nb\tbooked\nc\t\"\n", InputOptions{}, "line 2: a quote joins this line"},
		{"key|value\na|\"Leave at the ga\nb|steel pipe 12\"\n", InputOptions{}, "line 2: a quote joins this line"},
		{"key,value\na,\"\nb,booked\nc,\"\n", InputOptions{}, "line 2: a quote joins this line"},
		{"key,Key,value\n", InputOptions{}, `line 1: there is a column "value", and also ["Key"]`},
		{`{"key":"a","Key":"b","value":""}`, InputOptions{}, `line 1: there is a column "value", and also ["Key"]`},
		{"id,timestamp,value\na,08:00,4.5\n", byID, `line 1: there is a column "value", and also ["timestamp"]`},
		{"key,timestamp,value\na,08:00,4.5\n", InputOptions{}, `line 1: there is a column "value", and also ["timestamp"]`},
		{"id,value,encoding\nS001,QUJD,base64\n", byID, `line 1: there is a column "value", and also ["encoding"]`},
		{`{"id":"a","timestamp":"1","value":"4.5"}`, byID, `line 1: there is a column "value", and also ["timestamp"]`},
		{`{"key":"a","":"data","value":"4.5"}`, InputOptions{}, `line 1: there is a column "value", and also [""]`},
		{`{"key":"a","value":"1","expires_at":"1799218732"}`, InputOptions{}, `line 1: there is a column "value", and also ["expires_at"]`},
		{`{"_id":"1","id":"a"}` + "\n" + `{"_id":"2","city":"Genoa"}`, byID, `line 2: the key would come from member "_id"`},
		{"customer,id,weight\nAcme,1001,40\nTotal,1,40\n\n", byID, `line 3: "Total" marks a summary row`},
		{"customer,id,city,weight\nTotal,1,,40\nAcme,1001,Genoa,40\n", byID, `line 2: "Total" marks a summary row`},
		{"customer,id,weight\nSubtotal,1,40\nAcme,1001,40\n", byID, `line 2: "Subtotal" marks a summary row`},
		{"id,weight\n1001,40\nTotal (1),40\n", byID, `line 3: key "Total (1)" marks a summary row`},
		{"id,value,encoding\nS001,QUJD,base64\n", InputOptions{KeyColumns: []string{"id"}, ValueColumn: "value"}, "line 2: encoding is base64; pass"},
		{"1|Smith, John\n2|Acme, Inc\nSpringfield, IL\n", InputOptions{Format: FormatUnquoted, Columns: []string{"key", "value"}}, "line 1: both ',' and '|'"},
		{"a\tRotterdam, NL\nb\tGenoa, IT\n", InputOptions{Columns: []string{"key", "value"}}, `line 1: both ',' and '\t' could be the delimiter; pass --delimiter`},
	} {
		if rows, err := readAll(strings.NewReader(test.input), test.options); err == nil || !strings.HasPrefix(err.Error(), test.expectedMessage) {
			t.Errorf("input %q: rows %q with error %v, expected %q", test.input, rows, err, test.expectedMessage)
		}
	}
}

func TestOrdinaryTablesAreAccepted(t *testing.T) {
	columns := []string{"key", "value"}
	selectColumns := func(keyName, valueName string) InputOptions {
		return InputOptions{KeyColumns: []string{keyName}, ValueColumn: valueName}
	}
	for _, test := range []struct {
		input    string
		options  InputOptions
		expected []string
	}{
		{"a\tRotterdam, NL\nb\tGenoa\n", InputOptions{Format: FormatEscaped, Columns: columns}, []string{"a=Rotterdam, NL", "b=Genoa"}},
		{"a|{\"x\": 1, \"y\": 2}\nb|{}\n", InputOptions{Format: FormatUnquoted, Columns: columns}, []string{`a={"x": 1, "y": 2}`, "b={}"}},
		{"a\tRotterdam, NL\n", InputOptions{Columns: columns, Delimiter: "tab"}, []string{"a=Rotterdam, NL"}},
		{"key\tvalue\na\t\"\nb\t\"\n", InputOptions{Format: FormatUnquoted}, []string{`a="`, `b="`}},
		{"key,value\na,\"Main St\nGenoa, IT\"\n", InputOptions{Format: FormatCSV}, []string{"a=Main St\nGenoa, IT"}},
		{"key,value\na,\"Main St\nGenoa\"\n", InputOptions{}, []string{"a=Main St\nGenoa"}},
		{"Container #,Container\nMSCU1,40HC\n", selectColumns("Container #", "Container"), []string{"MSCU1=40HC"}},
		{`{"_id":"65a1","id":"a"}`, selectColumns("id", "_id"), []string{"a=65a1"}},
		{"No.,Hazardous\n1,No\n", selectColumns("No.", "hazardous"), []string{"1=No"}},
		{"ID,Country\n1,ID\n", selectColumns("ID", "country"), []string{"1=ID"}},
		{"\"Booking\ndate\",ID\r\n2027-01-03,a\r\n", selectColumns("ID", "Booking date"), []string{"a=2027-01-03"}},
		{"key,value\na,1\nTotal,1\n", InputOptions{}, []string{"a=1", "Total=1"}},
		{"customer,id\nTotal,1\nAcme,2\n", selectColumns("id", "customer"), []string{"1=Total", "2=Acme"}},
		{"id,value,encoding\nS001,QUJD,gzip\n", selectColumns("id", "value"), []string{"S001=QUJD"}},
		{"id,timestamp\na,08:00\n", selectColumns("id", ""), []string{`a={"id":"a","timestamp":"08:00"}`}},
	} {
		if rows, err := readAll(strings.NewReader(test.input), test.options); err != nil || !slices.Equal(rows, test.expected) {
			t.Errorf("input %q: rows %q with error %v, expected %q", test.input, rows, err, test.expected)
		}
	}
}

func TestEditedExportKeepsItsExpiries(t *testing.T) {
	const input = `{"key":"a","value":"1","expires_at":"1799218732000000000"}
{"key":"b","value":"2"}
{"key":"Yw==","value":"Mw==","encoding":"base64","expires_at":"1799218733000000000"}
`
	reader := NewReader(InputOptions{}, newInput("", strings.NewReader(input)))
	for _, expected := range []struct {
		key       string
		expiresAt client.Timestamp
	}{{"a", 1799218732000000000}, {"b", 0}, {"c", 1799218733000000000}} {
		row, err := reader.ReadRow()
		testkit.RequireNoError(t, err)
		if string(row.Key) != expected.key || row.ExpiresAt != expected.expiresAt {
			t.Errorf("row %q expires at %d, expected %+v", row.Key, row.ExpiresAt, expected)
		}
	}
}
