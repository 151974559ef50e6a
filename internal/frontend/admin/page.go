package admin

import (
	"embed"
	"net/http"
	"path"
)

// contentSecurityPolicy permits only the page's own files, and makes the browser
// refuse to parse strings as HTML, so that keys and names remain text.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed page
var pageFiles embed.FS

// servePage serves the status page, or the asset that the path names.
func servePage(writer http.ResponseWriter, request *http.Request) {
	name := "index.html"
	if asset := request.PathValue("name"); asset != "" {
		name = path.Base(asset)
	}
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	http.ServeFileFS(writer, request, pageFiles, path.Join("page", name))
}
