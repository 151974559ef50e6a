package admin

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

// loginKey is the context key of a request's access.Login.
type loginKey struct{}

func getLogin(request *http.Request) access.Login {
	return request.Context().Value(loginKey{}).(access.Login)
}

func getUser(request *http.Request) *access.User { return getLogin(request).User }

// checkLogin follows a wait of request. The error is retryable, since the user may have kept the rights that it needs.
func checkLogin(request *http.Request) error {
	if getLogin(request).Validity.Err() != nil {
		return newError(CodeUnavailable, "the user has lost rights or its password during the request")
	}
	return nil
}

// serveWhileValid ends the request and its connection with login, so that no long poll, body or reply outlasts a revocation.
func serveWhileValid(login access.Login, next http.Handler, writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithCancel(context.WithValue(request.Context(), loginKey{}, login))
	defer cancel()
	defer context.AfterFunc(login.Validity, func() {
		_ = getSocketOfRequest(request).Close() // fails only if it is closed
		cancel()
	})()
	next.ServeHTTP(writer, request.WithContext(ctx))
}

// authenticate accepts basic authentication, or a password alone as a bearer token.
func (s *Server) authenticate(request *http.Request) access.Login {
	name, password, isBasic := request.BasicAuth()
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); !isBasic && strings.EqualFold(scheme, "Bearer") {
		password = token
	}
	return s.config.Access.Authenticate(name, password)
}

// requireRole also checks the parameter key, whatever the endpoint.
func (s *Server) requireRole(required access.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		login := s.authenticate(request)
		user := login.User
		switch role := user.GetRole(); {
		case role == access.RoleNone:
			writer.Header().Set("WWW-Authenticate", `Basic realm="roamkv", charset="UTF-8"`)
			writeError(writer, newError(CodeUnauthorized, "the user name or the password is missing or wrong"))
		case role < required:
			writeError(writer, newError(CodeForbidden, "%s is not permitted to %s %s, which needs the role %s",
				user.Describe(), request.Method, request.URL.Path, required.GetName()))
		default:
			if err := checkKeys(user, request.URL.Query()["key"]...); err != nil {
				writeError(writer, err)
				return
			}
			serveWhileValid(login, next, writer, request)
		}
	})
}

func checkKeys(user *access.User, keys ...string) error {
	for _, key := range keys {
		if !user.GetScope().ContainsKey(key) {
			return newError(CodeForbidden, "key %.256q has none of the prefixes %q of %s", key, user.GetScope().ListPrefixes(), user.Describe())
		}
	}
	return nil
}

// checkWholeRestore is for the restore that a new cluster awaits, whose end opens it to the clients of all keys.
func checkWholeRestore(user *access.User) error {
	if user.GetRole() < access.RoleAdmin || user.GetScope() != clientapi.AllKeys {
		return newError(CodeForbidden, "%s may restore only by key or prefix; the restore of a new cluster requires the role admin with every key", user.Describe())
	}
	return nil
}

// limitToScope returns a copy of s that names no key outside scope.
func (s Status) limitToScope(scope clientapi.KeyScope) Status {
	if scope != clientapi.AllKeys {
		s.Problems = monitor.RedactKeys(s.Problems, scope)
		s.Health.Warnings = monitor.FormatProblems(s.Problems)
	}
	return s
}

// limitToScope returns a copy of o that names no key outside scope.
func (o Overview) limitToScope(scope clientapi.KeyScope) Overview {
	isExcluded := func(listed FrequentKey) bool { return !scope.ContainsKey(string(listed.Key)) }
	o.Status = o.Status.limitToScope(scope)
	o.HotKeys = slices.DeleteFunc(slices.Clone(o.HotKeys), func(listed HotKey) bool { return !scope.ContainsKey(string(listed.Key)) })
	o.FlappingKeys = slices.DeleteFunc(slices.Clone(o.FlappingKeys), isExcluded)
	o.FailingKeys = slices.DeleteFunc(slices.Clone(o.FailingKeys), isExcluded)
	return o
}
