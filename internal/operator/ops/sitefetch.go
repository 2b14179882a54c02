package ops

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"
)

// A web server picks one of a file's copies by this header, so the desk sends what phones send.
const browsersEncodings = "gzip, deflate, br, zstd"

// A served is a site's answer.
type served struct {
	*http.Response        // nil if there was none
	body           []byte // as much as can be right, or what came if a browser could not unpack it
	err            error  // why it did not come whole
}

// get fetches a file of at most so many bytes, as a browser does.
func (s *siteCheck) get(ctx context.Context, path string, most int, header http.Header) served {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.address+"/"+path, nil)
	if err != nil {
		return served{err: err}
	}
	maps.Copy(request.Header, header)
	request.Header.Set("Accept-Encoding", browsersEncodings)
	response, err := s.web.Do(request)
	if err != nil {
		return served{err: err}
	}
	defer response.Body.Close()
	s.progressed()
	const packingRoom = 1024 // a packed copy can be a little larger than its file
	body, err := io.ReadAll(io.LimitReader(watchedBody{response.Body, s.progressed}, 2*int64(most)+packingRoom))
	if plain, err := unpack(body, response.Header.Get("Content-Encoding"), most+1); err == nil {
		body = plain
	}
	return served{response, body, err}
}

type watchedBody struct {
	io.Reader
	progressed func()
}

func (b watchedBody) Read(p []byte) (int, error) {
	defer b.progressed()
	return b.Reader.Read(p)
}

// unpack returns the first bytes of what a body holds.
func unpack(body []byte, encoding string, most int) (_ []byte, err error) {
	var r io.Reader = bytes.NewReader(body)
	switch strings.ToLower(encoding) {
	case "", "identity":
	case "br":
		r = brotli.NewReader(r)
	case "gzip":
		r, err = gzip.NewReader(r)
	case "deflate":
		r, err = zlib.NewReader(r)
	case "zstd":
		const browsersWindow = 8 << 20
		r, err = zstd.NewReader(r, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(browsersWindow))
	default:
		err = fmt.Errorf("unknown encoding %q", encoding)
	}
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(r, int64(most)))
}

// unlessChanged returns the headers that ask for a file only if it is no longer the one that came with these.
func unlessChanged(came http.Header) http.Header {
	ask := make(http.Header)
	if tag := came.Get("ETag"); tag != "" {
		ask.Set("If-None-Match", tag)
	}
	// A file that was written within the second of that answer could change again under the same date.
	modified, err := http.ParseTime(came.Get("Last-Modified"))
	if date, _ := http.ParseTime(came.Get("Date")); err == nil && !date.After(modified) {
		return nil
	} else if err == nil {
		ask.Set("If-Modified-Since", came.Get("Last-Modified"))
	}
	return ask
}
