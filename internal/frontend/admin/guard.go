package admin

import (
	"net/http"

	"github.com/roamkv/roamkv/internal/runtime/node"
)

// guardAgainstBrowsers keeps web pages of other sites from using the interface
// through an operator's browser.
func (s *Server) guardAgainstBrowsers(next http.Handler) http.Handler {
	crossOrigin := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Cache-Control", "no-store")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("X-Frame-Options", "DENY")

		// DNS rebinding gives a page the same origin as this server, but under the
		// page's host name, for which the browser has no password.
		if !s.config.Access.RequiresPassword() && !node.IsLoopbackHost(request.Host) {
			writeError(writer, newError(CodeForbidden, "without a password, the Host header must be localhost or a loopback address, not %q", request.Host))
			return
		}
		if err := crossOrigin.Check(request); err != nil {
			writeError(writer, newError(CodeForbidden, "%v", err))
			return
		}
		next.ServeHTTP(writer, request)
	})
}
