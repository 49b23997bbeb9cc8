module github.com/tidemark-db/tidemark

go 1.26.0
