# `import --charset` garbled a UTF-8 file

**Found by** an independent tester (a model), as a lead. The error for one truncated character suggests `--charset windows-1252`. With it, `Zürich` was stored as `ZÃ¼rich`, with exit code 0.

**Cause.** A single-byte character set accepts any bytes.

**Fix.** It is refused if the input's first 256 KiB have more UTF-8 characters of several bytes than invalid bytes.

**Cost.** A file in such a character set whose few special characters all happen to be valid UTF-8 needs `iconv`. One whose first 256 KiB are ASCII is not checked.

**Test.** `TestInputsThatWouldDropOrAlterRowsAreRefused`.
