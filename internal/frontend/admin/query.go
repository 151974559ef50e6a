package admin

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// withParameters rejects a query that is malformed, has a parameter that is not in names,
// or repeats one whose name there does not end in "...". A dropped parameter would
// address a whole record instead of a field, or another node.
func withParameters(serve endpoint, names ...string) endpoint {
	return func(request *http.Request) (any, error) {
		query, err := url.ParseQuery(request.URL.RawQuery)
		if err != nil {
			return nil, newError(CodeInvalid, "invalid query: %v", err)
		}
		for name, values := range query {
			switch {
			case slices.Contains(names, name+"..."):
			case !slices.Contains(names, name):
				return nil, newError(CodeInvalid, "the parameter %q is unknown; %s takes %s", name, request.Pattern, strings.Join(names, ", "))
			case len(values) > 1:
				return nil, newError(CodeInvalid, "the parameter %s has %d values, but may have only one", name, len(values))
			}
		}
		return serve(request)
	}
}
