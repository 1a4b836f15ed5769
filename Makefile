.PHONY: build test lint generate dist ci clean

ARCHITECTURES := amd64 arm64
# A build without cgo, and one that follows the profile of bench/profile.sh, each need about 3% less CPU per write.
GO_BUILD := CGO_ENABLED=0 go build -pgo=bench/cpu.pgo

build:
	$(GO_BUILD) -o bin/twinkv ./cmd/twinkv

test:
	test/run

lint:
	go vet ./...
	golangci-lint run

# Needs buf, protoc-gen-go and protoc-gen-go-grpc. The generated code is committed.
generate:
	buf generate

dist: $(ARCHITECTURES:%=dist-%)
	cd dist && sha256sum twinkv-linux-*.* > SHA256SUMS

# A static binary with the license, the manual, the examples, the deployment files and the protobuf definitions, as an archive and a Debian package.
dist-%:
	rm -rf dist/twinkv-linux-$*
	GOOS=linux GOARCH=$* $(GO_BUILD) -trimpath -buildvcs=auto -o dist/twinkv-linux-$*/twinkv ./cmd/twinkv
	deploy/copy-manual dist/twinkv-linux-$*
	tar --owner=0 --group=0 -C dist -czf dist/twinkv-linux-$*.tar.gz twinkv-linux-$*
	if command -v dpkg-deb >/dev/null; then deploy/build-debian-package dist/twinkv-linux-$* $*; fi

ci:
	.ci/run

clean:
	rm -rf bin dist
