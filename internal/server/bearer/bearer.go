// Package bearer authenticates HTTP requests by a shared secret.
package bearer

import (
	"crypto/subtle"
	"net/http"
	"slices"
	"strings"
)

// RequireToken passes to next only the requests that have the header "Authorization: Bearer TOKEN" with one of tokens.
func RequireToken(tokens []string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		scheme, presented, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		isPresented := func(token string) bool { return subtle.ConstantTimeCompare([]byte(presented), []byte(token)) == 1 }
		if !strings.EqualFold(scheme, "Bearer") || !slices.ContainsFunc(tokens, isPresented) {
			response.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(response, "bearer token does not match this node's key", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(response, request)
	})
}
