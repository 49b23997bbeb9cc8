#!/usr/bin/env bash
# Builds one release archive per platform, and SHA256SUMS.
#
#   deploy/build-release.sh VERSION [OUTPUT_DIRECTORY [OS/ARCH...]]
#
# The defaults are dist/ and Linux and macOS on amd64 and arm64.
set -euo pipefail

version=${1:-}
if [[ ! $version =~ ^v[0-9][0-9A-Za-z.+-]*$ ]]; then
  echo "VERSION is '$version', expected a form such as v1.0.0. Usage: $0 VERSION [OUTPUT_DIRECTORY [OS/ARCH...]]" >&2
  exit 2
fi
root=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${2:-$root/dist}"
output_directory=$(cd "${2:-$root/dist}" && pwd)
platforms=("${@:3}")
((${#platforms[@]})) || platforms=(linux/amd64 linux/arm64 darwin/amd64 darwin/arm64)

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
cd "$root"
# A later -pgo=off in GOFLAGS shortens the build.
export GOFLAGS="-pgo=cmd/tidemark/release.pgo ${GOFLAGS:-}"
for platform in "${platforms[@]}"; do
  name=tidemark-$version-${platform/\//-}
  content=$staging_directory/$name
  mkdir -p "$content/proto/tidemark/v1"
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath -o "$content/tidemark" \
    -ldflags "-X github.com/tidemark-db/tidemark/internal/tools/cli.releaseVersion=$version" ./cmd/tidemark
  cp -R README.md docs deploy "$content/"
  rm "$content/deploy/build-release.sh"
  cp proto/tidemark/v1/*.proto "$content/proto/tidemark/v1/"
  tar -czf "$output_directory/$name.tar.gz" -C "$staging_directory" "$name"
  echo "$output_directory/$name.tar.gz"
done

cd "$output_directory"
checksum=(sha256sum)
command -v sha256sum >/dev/null || checksum=(shasum -a 256)
"${checksum[@]}" "tidemark-$version"-*.tar.gz >SHA256SUMS
