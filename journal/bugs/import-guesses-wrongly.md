# `import` dropped or altered data with exit code 0, and refused ordinary files

**Found by** independent testers (models), at 27f54bb7.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `import-swallows-rows-between-quotes` | Two stray quotes in an unquoted export joined 800 rows into one value | The joined rows supplied the delimiter inside a quoted cell, which counted as proof of CSV | A record with a further line that has a whole row's delimiters is ambiguous, with any delimiter. The error names the `--format` of each reading |
| `import-drops-timestamp-column` | `sensor,timestamp,value` stored only the value. A cell `base64` in a column `encoding` decoded the key | Both names were exempt in every table, for the HTTP API's items | They are metadata only beside the column `key`, and `timestamp` only in JSON |
| `edited-export-loses-expiries` | An export without its first and last lines was refused, and the suggested flag made its rows permanent | `expires_at` was read only below an export's header | A row with exactly an export's members, and a string of 19 digits there, keeps its expiry |
| `import-stores-total-row` | `Total,2,100` became shipment 2 | Only the key's cell was checked | The first cell is checked too. "Total" is also a company's name, so by itself it counts only in the last row, or beside a blank cell |
| `import-refuses-ordinary-tables` | Seven files of the listed sources were refused | The delimiter came from one line; similar names hid an exact one; a cell `No` looked like the header `No.`; the header was found by lines | Later rows decide the delimiter, or else `--delimiter`. An exact name wins. A key with a digit is no header. A header cell may have a line break |

An export's row whose TTL had ended deleted the live row of its key, and counted as imported. It is now counted separately, and not written (`TestExpiredRowOfAnExportDeletesNoLiveRow`).

A JSON row that lacks `id` was also stored under its `_id`. The key must now come from the same member in every line.

**Regressions of the first fix** (another independent tester; case `import-guesses-delimiter-and-encoding`). A line break in a value made later rows choose the comma over the true pipe, so they now choose only a tab or a pipe.
And a column `encoding` beside another key column was silently ignored, so a cell `base64` there now asks for a flag.

`--delimiter` is a new option because a file whose rows all have one tab and one comma could not be loaded at all.

**Cost.** One search for a line break per quoted row, until the file has shown quoting. CSV with a line break and a delimiter in one cell may now need `--format csv`.

**Tests.** `tools/bulk/table_guess_test.go`; 25 of its checks failed before. Two cases of `TestInvalidInputs` now spell both colliding names inexactly, because an exact name wins.
