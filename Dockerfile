FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -pgo=cmd/tidemark/release.pgo -o /output/tidemark ./cmd/tidemark && mkdir /output/data

# This base image has the CA certificates that a backup to S3 needs.
FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /output/tidemark /usr/local/bin/tidemark
COPY --from=build --chown=65532:65532 /output/data /var/lib/tidemark
USER 65532:65532
ENV TIDEMARK_DATA_DIR=/var/lib/tidemark/data
VOLUME /var/lib/tidemark
EXPOSE 7400 7500
ENTRYPOINT ["tidemark"]
