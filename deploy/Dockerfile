# From the repository's root: docker build -f deploy/Dockerfile -t roamkv .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH VERSION
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -ldflags "-s -w -X main.version=$VERSION" -o /output/roamkv ./cmd/roamkv \
    && mkdir /output/volume

FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /output/roamkv /usr/local/bin/roamkv
COPY --from=build --chown=65532:65532 /output/volume /var/lib/roamkv
USER 65532:65532
# The node creates this subdirectory with mode 0700, whatever the volume's mode.
ENV ROAMKV_DATA_DIR=/var/lib/roamkv/data
VOLUME /var/lib/roamkv
# Peers, the Redis protocol and HTTP.
EXPOSE 7400 7401 7402
ENTRYPOINT ["/usr/local/bin/roamkv"]
CMD ["serve"]
