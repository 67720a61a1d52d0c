# From the repository's root: docker build -f deploy/Dockerfile -t rsfu .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /rsfu ./cmd/rsfu

# This base has a user, /tmp and the public CAs that webhooks need.
FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /rsfu /usr/local/bin/rsfu
ENTRYPOINT ["/usr/local/bin/rsfu"]
