# Dialects and several files in `import`

**Problem.** `import` read PostgreSQL's `COPY` text as CSV, stored `\N`, `\n` and doubled backslashes literally, and exited with 0.
In concatenated files, a title could also join the previous file's last cell.

One table was exported in about 20 ways by PostgreSQL 18, MariaDB 10.11 and SQLite 3.53. The samples show more differences:
quotes that belong to a tab-separated value, `NULL` from `mysql --batch`, JSON with doubled backslashes, single-quoted cells,
and a CRLF inside a quoted cell, which `encoding/csv` turns into LF. ClickHouse, bcp and Excel were not run.

| Option | Verdict |
|---|---|
| Guess the dialect | `C:\new` is valid in both, with different values |
| Always require `--format` | Breaks every existing command |
| **Refuse only a file that fits two dialects with different values** | Chosen. One `C:\Users` rules escapes out, so the end of the file decides. Nothing is written before that |
| A format for each database | Their escapes do not conflict, so one table serves all. An unknown escape is refused |
| Keep `encoding/csv` | It has no escapes, hides which cells were quoted, and alters CRLF. One parser replaces it and a second pass over its output. A fuzz test compares the two |

**Concatenation.** `a,late` and a title `Report` give the same bytes as `a,lateReport`, so every repeated header is ambiguous.
All are now refused, and the heuristics that accepted some are deleted. `import` takes several files instead.

## The end of an unquoted value

An exporter without quoting writes a value's final line break, CR or delimiter as it is. Read as CSV, those are a blank line, a line end and an empty cell, which were all dropped.
At first only pipe-delimited files were checked for them without `--format`.

| Option | Verdict |
|---|---|
| Check every delimiter as strictly as the pipe | Refuses a spreadsheet's empty rows, an editor's last blank line, and exports that end every row with a comma |
| Store the bytes as part of the value | Alters those same files silently |
| Guess from the column's other values | A guess that is usually right hides its errors best |
| **Refuse every such file, unless a program that writes CSV produces it** | Chosen. Tabs and pipes, the defaults of `bcp`, `psql -A` and `sqlite3`, get all checks. Commas and semicolons get them for blank lines between rows, mixed line ends, and an extra cell in only some rows |

A quoted header, or a quoted cell that contains the delimiter, proves quoting and ends these checks.

## Identical files

No reader can tell the two sources in a row below apart, because their bytes are equal. Refusing them would refuse the ordinary one, so `import` assumes that.

| Bytes | Ordinary source | Other source |
|---|---|---|
| `a,"two words"` | `sqlite3 -csv` | An exporter without quoting, told to use commas, and a value in quotes |
| `a,x` and a blank line, at the end | An editor | The same exporter, if only the table's last value ends with a line break |
| `a,x,` in every row | A program that ends each cell with a comma | The same exporter, if every row's last value ends with its only comma |
| `a,x` and `b,y`, or `a,x` and `,` | Two rows, or a spreadsheet's empty row | One unquoted value with a line break and a delimiter |
| `a,` | An empty string | A null |

`--format unquoted` and `--null ''` declare the other source. Only quoting can protect a value that looks like a further row.
