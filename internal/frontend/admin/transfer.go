package admin

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"time"
)

// This file receives large bodies and sends large replies within the budget.

// largeReply is the result of an endpoint that changes nothing. It is built only once its memory is reserved.
type largeReply struct {
	// codingBytes bounds what buildBody and the JSON encoder allocate.
	codingBytes int
	buildBody   func() any
}

// withInputMemory reserves getByteCount bytes for what read fetches from the cluster.
func (s *Server) withInputMemory(reserve inputReserver, getByteCount func() int, read func(*http.Request) (*largeReply, error)) endpoint {
	return func(request *http.Request) (any, error) {
		input, err := reserve(request, getByteCount())
		if err != nil {
			return nil, err
		}
		response := &largeResponse{server: s, input: input}
		defer func() {
			if response.reply == nil { // after an error or a panic
				input.releaseAll()
			}
		}()
		response.reply, err = read(request)
		return response, err
	}
}

// largeResponse is the http.Handler that sends a largeReply.
type largeResponse struct {
	server *Server
	reply  *largeReply
	input  *reservation
}

func (r *largeResponse) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	defer r.input.releaseAll()
	coding, err := r.server.reserveMemory(request.Context(), r.server.codingMemory, r.reply.codingBytes)
	if err != nil {
		writeError(writer, err)
		return
	}
	defer coding.releaseAll()
	encoded, contentType, err := encodeReply(request, r.reply.buildBody())
	if err != nil {
		writeError(writer, err)
		return
	}
	r.reply = nil
	r.input.releaseAll()
	coding.shrinkTo(cap(encoded))
	// The length also shows a client whether it has every payload.
	writer.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
	writeHeader(writer, http.StatusOK, contentType)
	// An error means that the client is gone.
	extendDeadline := func() { _ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout)) }
	_ = coding.copyWhileProgressing(request, writer, &progressReader{Reader: bytes.NewReader(encoded), onProgress: extendDeadline})
}

// withBody serves an endpoint that takes a body of at most maxBytes.
func (s *Server) withBody(reserve inputReserver, maxBytes int, serve func(request *http.Request, body []byte) (any, error)) endpoint {
	return func(request *http.Request) (any, error) {
		if request.ContentLength > int64(maxBytes) {
			discardBody(request)
			return nil, newError(CodeInvalid, "the body has %d bytes, and the limit is %d", request.ContentLength, maxBytes)
		}
		bodyBytes := maxBytes
		if request.ContentLength >= 0 {
			bodyBytes = int(request.ContentLength)
		}
		// It fails only if the socket is closed, which the read reports.
		extendDeadline := func() { _ = getSocketOfRequest(request).SetReadDeadline(time.Now().Add(readTimeout)) }
		input, err := reserve(request, bodyCopyCount*bodyBytes)
		if bodyCopyCount*bodyBytes > maxFreeBytes { // The wait for memory does not count as the client's time.
			extendDeadline()
		}
		if err != nil {
			discardBody(request)
			return nil, err
		}
		defer input.releaseAll()
		body := bytes.NewBuffer(make([]byte, 0, max(int(request.ContentLength), 0)))
		source := &progressReader{Reader: http.MaxBytesReader(nil, request.Body, int64(maxBytes)), onProgress: extendDeadline}
		if err := input.copyWhileProgressing(request, body, source); errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, newError(CodeUnavailable, "the body stalled for %v: %v", readTimeout, err)
		} else if err != nil {
			return nil, newError(CodeInvalid, "read the body, of at most %d bytes: %v", maxBytes, err)
		}
		if err := checkLogin(request); err != nil {
			return nil, err
		}
		return serve(request, body.Bytes())
	}
}

// discardBody precedes a refusal, which a client that is still sending would lose in the reset of its connection.
func discardBody(request *http.Request) {
	if request.ContentLength <= maxBodyBytes {
		_, _ = io.Copy(io.Discard, request.Body) // after an error, the server closes the connection
	}
}
