module github.com/tidemark-db/tidemark/audit

go 1.26.0
