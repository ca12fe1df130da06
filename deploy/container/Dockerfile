# The servers and the operator's commands. Build from the repository's root: docker build -f deploy/container/Dockerfile .
# This file has not been run on a container engine.
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
RUN CGO_ENABLED=0 go build -trimpath -o /sparsemerge ./cmd/sparsemerge

FROM scratch
COPY --from=build /sparsemerge /sparsemerge
USER 65532:65532
ENTRYPOINT ["/sparsemerge"]
