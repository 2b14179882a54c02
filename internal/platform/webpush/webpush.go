// Package webpush posts messages with no content to a browser's push service (RFC 8030), under a VAPID key (RFC 8292).
package webpush

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/asn1"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"net/url"
	"strings"
	"time"

	"tideline.example/driftwood/internal/platform/httpanswer"
)

const patience = 15 * time.Second

// A redirect could lead to a host that the operator has not listed.
var client = &http.Client{Timeout: patience, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// Post has the browser at an address woken, even if it is off for some days. The contact is a URL, which some services insist on.
// No error names the address, since a service can tell whose that is.
func Post(ctx context.Context, address string, key [32]byte, contact string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, nil)
	if err != nil {
		return ErrGone
	}
	authorization, err := authorize("https://"+strings.TrimSuffix(strings.ToLower(request.URL.Host), ":443"), key, contact)
	if err != nil {
		return ErrGone
	}
	// Of the messages that wait under one topic, a service keeps only the last.
	request.Header = http.Header{"Authorization": {authorization}, "Ttl": {"604800"}, "Urgency": {"high"}, "Topic": {"mail"}, "User-Agent": {""}}
	response, err := client.Do(request)
	if failure, is := errors.AsType[*url.Error](err); is {
		return fmt.Errorf("%s: %w", request.URL.Host, failure.Err)
	}
	response.Body.Close()
	switch status := response.StatusCode; {
	case status/100 == 2:
		return nil
	case status == http.StatusNotFound, status == http.StatusGone:
		return ErrGone
	default:
		return &Rejection{request.URL.Host, status, httpanswer.RetryAfter(response.Header)}
	}
}

func authorize(service string, secret [32]byte, contact string) (string, error) {
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), secret[:])
	if err != nil {
		return "", err
	}
	encode := base64.RawURLEncoding.EncodeToString
	// A service takes no token that lasts over a day, so this allows for a clock that is hours out either way. It also
	// wants tokens used again. So the date moves in steps, and the signature is the same each time (RFC 6979).
	expires := time.Now().Truncate(6 * time.Hour).Add(15 * time.Hour)
	claims, _ := json.Marshal(map[string]any{"aud": service, "exp": expires.Unix(), "sub": contact})
	signed := encode([]byte(`{"typ":"JWT","alg":"ES256"}`)) + "." + encode(claims)
	digest := sha256.Sum256([]byte(signed))
	der, err := key.Sign(nil, digest[:], crypto.SHA256)
	var pair struct{ R, S *big.Int }
	if err == nil {
		_, err = asn1.Unmarshal(der, &pair)
	}
	if err != nil {
		return "", err
	}
	signature := append(pair.R.FillBytes(make([]byte, 32)), pair.S.FillBytes(make([]byte, 32))...)
	public, err := key.PublicKey.Bytes()
	return "vapid t=" + signed + "." + encode(signature) + ", k=" + encode(public), err
}
