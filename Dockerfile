# docker build -t ledgerline .
# docs/DEPLOYMENT.md says how to run it. With an empty volume the node waits to join a cluster, or for "ledgerline init".
FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN go build -trimpath -o /ledgerline ./cmd/ledgerline

# The SQL parser is C, so the binary needs glibc.
FROM debian:bookworm-slim
RUN useradd --system --uid 5433 ledgerline && install -d -o ledgerline -m 700 /var/lib/ledgerline
# Backups reach their buckets by HTTPS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /ledgerline /usr/local/bin/ledgerline
USER ledgerline
VOLUME /var/lib/ledgerline
EXPOSE 5433
ENTRYPOINT ["ledgerline"]
CMD ["start", "--dir", "/var/lib/ledgerline", "--listen", "0.0.0.0:5433", "--certs", "/etc/ledgerline/certs", "--log-format", "json"]
