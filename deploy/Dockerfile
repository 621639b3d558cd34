# One validator; see docs/OPERATING.md. From the repository's root:
#   docker build -f deploy/Dockerfile -t tallyhall .
# In settings.json, set listen and api to addresses such as 0.0.0.0:7300 and 0.0.0.0:7400.
# Set tls_cert and tls_key too, or behind_tls_proxy if a proxy provides HTTPS. Otherwise the node refuses bearer tokens.
# Also see "The note in memory" in docs/reference/node-settings.md, or each restart counts as a reboot.
# UNTESTED: this image has never been built.

FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /tallyhall ./cmd/tallyhall && mkdir -m 700 /validator

# This base has the certificates that pages and models need, and no shell.
FROM gcr.io/distroless/static-debian13:nonroot
COPY --from=build /tallyhall /usr/local/bin/tallyhall
COPY --from=build --chown=nonroot:nonroot /validator /var/lib/tallyhall
VOLUME /var/lib/tallyhall
ENTRYPOINT ["/usr/local/bin/tallyhall"]
CMD ["node", "--dir", "/var/lib/tallyhall"]
