package invite

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A Secret is what an invitation's holder shares with the enroller.
type Secret [16]byte

// An ID tells the enroller which invitation a call is about. It reveals nothing of the secret.
type ID [16]byte

func (s Secret) derive(purpose string) []byte {
	key, err := hkdf.Key(sha256.New, s[:], nil, "driftwood invitation 1 "+purpose, 16)
	if err != nil {
		panic(err) // only for a length that SHA-256 cannot give
	}
	return key
}

// ID names the secret.
func (s Secret) ID() ID { return ID(s.derive("id")) }

// sealer has a key for each direction, so that a relay cannot turn a call into an answer.
func (s Secret) sealer(direction string) cipher.AEAD {
	block, err := aes.NewCipher(s.derive(direction))
	if err != nil {
		panic(err) // only for a wrong length of key
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err) // only for a cipher other than AES
	}
	return aead
}

// A Call is a device's request for a card, as the relay sees it.
type Call struct {
	ID  ID
	box []byte
}

// Code lists the call's fields.
func (call *Call) Code(c *wire.Coder) { codeFormat(c); c.Fixed(call.ID[:]); c.Bytes(&call.box) }

// NewCall seals a request.
func NewCall(s Secret, request []byte) *Call {
	return &Call{ID: s.ID(), box: s.sealer("call").Seal(nil, nil, request, nil)}
}

// ParseCall reads the payload of a stranger's wire.Desk.
func ParseCall(payload []byte) (*Call, error) {
	call := new(Call)
	return call, wire.Unmarshal(payload, call)
}

// Bytes is the payload of a wire.Desk.
func (call *Call) Bytes() []byte { return wire.Marshal(nil, call) }

// Open returns the request, if the caller knew the secret.
func (call *Call) Open(s Secret) (request []byte, err error) {
	return s.sealer("call").Open(nil, nil, call.box, nil)
}

// An Answer is a pass, or why there is none.
type Answer struct {
	Refusal Refusal
	Pass    []byte
}

// Code lists the answer's fields.
func (a *Answer) Code(c *wire.Coder) { wire.Int(c, &a.Refusal, 255); c.Bytes(&a.Pass) }

// Answer seals an answer that is good for this call alone.
func (call *Call) Answer(s Secret, a Answer) []byte {
	return s.sealer("answer").Seal(nil, nil, wire.Marshal(nil, &a), call.box)
}

// OpenAnswer reads what Answer sealed.
func (call *Call) OpenAnswer(s Secret, payload []byte) (Answer, error) {
	var a Answer
	data, err := s.sealer("answer").Open(nil, nil, payload, call.box)
	if err != nil {
		return a, errors.New("the relay passed on an answer that is not the enroller's")
	}
	err = wire.Unmarshal(data, &a)
	return a, err
}

// A Refusal is the enroller's reason to give no card. Trying again does not help.
type Refusal uint8

const (
	Granted Refusal = iota
	Expired
	Used
	Withdrawn
	BadRequest
	OldKeys
)

func (r Refusal) Error() string {
	switch r {
	case Expired:
		return "the invitation has expired: ask the operator for a new one"
	case Used:
		return "another device has already used this invitation: if that was not you, tell the operator at once"
	case Withdrawn:
		return "the invitation was withdrawn, or its name has been enrolled another way: ask the operator for a new one"
	case BadRequest:
		return "the invitation is for another name than this device's: join in an empty folder"
	case OldKeys:
		return "this device's keys were revoked or replaced, or are the ones that the invitation is to replace: join in an empty folder"
	}
	return "the enroller refused the invitation: ask the operator why"
}
