package wire

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"reflect"
	"runtime"
	"testing"
	"time"
)

// fill gives every field a value that is not zero and is within every limit, so that a field
// which Code leaves out shows as a difference.
func fill(v reflect.Value, random *rand.Rand) {
	switch target := v.Addr().Interface().(type) {
	case *time.Time:
		*target = time.Unix(1+random.Int64N(1<<33), 0).UTC()
		return
	case *time.Duration:
		*target = time.Duration(1+random.IntN(5000)) * time.Millisecond
		return
	case *Frame:
		*target = sample(typeBytes[reflect.TypeFor[*Upload]()], random)
		return
	case *Blob:
		fill(v.Field(0), random)
		target.Size = 1 + random.Int64N(MaxBlob)
		return
	case *ClaimHolding:
		*target = ClaimHolding{State: ClaimAcked, Acks: make([]KeptAnswer, 2)}
		fill(v.Field(1), random)
		return
	case *Date, *Serial:
		v.SetUint(1 + random.Uint64N(uint64(MaxDate)))
		return
	case *Day:
		*target = Day(1 + random.IntN(1<<16-1))
		return
	case *[]Digest:
		*target = make([]Digest, Fanout)
	}
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(true)
	case reflect.Int:
		v.SetInt(1 + random.Int64N(2))
	case reflect.Int64:
		v.SetInt(1 + random.Int64N(1<<40))
	case reflect.Uint8:
		v.SetUint(1)
	case reflect.Uint64:
		v.SetUint(1 | random.Uint64()>>random.IntN(64))
	case reflect.String:
		v.SetString("amina-bilal"[random.IntN(10):])
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), random)
	case reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), random)
		}
	case reflect.Slice, reflect.Array:
		isBytes := v.Type().Elem().Kind() == reflect.Uint8
		if n := 1 + random.IntN(3); v.Len() == 0 {
			if isBytes {
				n += random.IntN(200)
			}
			v.Set(reflect.MakeSlice(v.Type(), n, n))
		}
		for i := range v.Len() {
			if isBytes {
				v.Index(i).SetUint(random.Uint64N(256))
			} else {
				fill(v.Index(i), random)
			}
		}
	default:
		panic("fill has no rule for " + v.Type().String())
	}
}

func sample(number byte, random *rand.Rand) Frame {
	f := frameTypes[number]()
	fill(reflect.ValueOf(f).Elem(), random)
	switch f := f.(type) {
	case *ClaimStatus:
		f.Vouch.Proof = f.Vouch.Proof[:1]
	case *Devices:
		f.Items, f.Enrolments = f.Items[:1], f.Enrolments[:1]
	case *AnswersRequest:
		f.From, f.Until = f.From[:1], f.Until[:1]
	case *AnswersPage:
		f.Until = f.Until[:1]
	case *Passing: // each kind has its own fields
		f.Kind, f.Reply, f.Patience, f.Card = Data, PassageNonce{}, 0, nil
	case *Adoptions:
		f.Items, f.Keys = f.Items[:1], f.Keys[:1]
	}
	return f
}

func samples(each int) (frames []Frame) {
	random := rand.New(rand.NewPCG(1, 2))
	for number, blank := range frameTypes {
		for i := 0; blank != nil && i < each; i++ {
			frames = append(frames, sample(byte(number), random))
		}
	}
	return frames
}

// body is a frame's encoding after its length, which it checks.
func body(t testing.TB, f Frame) []byte {
	data := Append([]byte("before"), f)[len("before"):]
	size, n := binary.Uvarint(data)
	if int(size) != len(data)-n {
		t.Fatalf("a %T of %d bytes says that it has %d", f, len(data)-n, size)
	}
	return data[n:]
}

func TestEveryFieldSurvivesAndLaterFieldsAreIgnored(t *testing.T) {
	for _, f := range samples(20) {
		for _, later := range []string{"", "\x05later"} {
			if got, err := Decode(append(body(t, f), later...)); err != nil || !reflect.DeepEqual(got, f) {
				t.Fatalf("%#v came back as %#v, %v", f, got, err)
			}
		}
	}
}

func TestATruncatedFrameIsNeverTakenForTheWhole(t *testing.T) {
	for _, f := range samples(2) {
		data := body(t, f)
		for n := range len(data) {
			if got, err := Decode(data[:n]); !errors.Is(err, ErrMalformed) && reflect.DeepEqual(got, f) {
				t.Fatalf("%d of the %d bytes of a %T were enough", n, len(data), f)
			}
		}
	}
}

// Deployed devices depend on these bytes.
func TestKnownEncodings(t *testing.T) {
	for want, f := range map[string]Frame{
		"0105":                         &Ping{},
		"0d01ac0201020000000000000107": &Version{Version: 300, Sum: [8]byte{1, 2}, Whole: true, Crowd: 7},
		"070a05616d696e61":             &Lookup{Name: "amina"},
		"070401fa013ce807":             &Prefer{Rank: 1, RetryTimeout: 250 * time.Millisecond, CopyDelay: CopyDelay, Rate: 1000},
		"0416070105":                   &Return{Ticket: 7, Frame: &Ping{}},
	} {
		if got := hex.EncodeToString(Append(nil, f)); got != want {
			t.Errorf("%#v is %s, not %s", f, got, want)
		}
	}
}

func TestLengthsOfEveryWidth(t *testing.T) {
	for _, edge := range []int{1 << 7, 1 << 14, MaxFrame - 4} {
		for size := edge - 5; size <= edge; size++ {
			f := &Roster{Data: bytes.Repeat([]byte{byte(size), 1}, size)[:size]}
			if got, err := Decode(body(t, f)); err != nil || !reflect.DeepEqual(got, f) {
				t.Fatalf("%d bytes: %v", size, err)
			}
		}
	}
}

func TestUnknownTypesAreSkipped(t *testing.T) {
	if f, err := Decode([]byte{127, 1, 2, 3}); f != nil || err != nil {
		t.Error(f, err)
	}
	if f, err := Decode([]byte{returnType, 7, 2, 127, 1}); err != nil || !reflect.DeepEqual(f, &Return{Ticket: 7}) {
		t.Error(f, err)
	}
}

func TestValuesOutOfRangeAreMalformed(t *testing.T) {
	for name, f := range map[string]Frame{
		"long name":      &Lookup{Name: string(make([]byte, maxName+1))},
		"fifth kind":     &Acknowledge{Answer: Answer{Kind: FileMissed + 1}},
		"large seal":     &Upload{Letter: Letter{Seal: make([]byte, MaxSeal+1)}},
		"many refs":      &Offer{Refs: make([]Ref, MaxRefs+1)},
		"fourth seat":    &FreshnessProofs{Vouches: []Vouch{{Seat: 3}}},
		"long list":      &Manifest{Lists: []LetterList{{Refs: make([]Ref, MaxBatch)}, {Refs: make([]Ref, 1)}}},
		"few buckets":    &Compared{Buckets: make([]Digest, Fanout-1)},
		"long patience":  &Prefer{RetryTimeout: MaxRetryTimeout + time.Second},
		"nested forward": &Return{Frame: &Forward{Frame: &Ping{}}},
		"nested return":  &Forward{Frame: &Return{Frame: &Ping{}}},
	} {
		if _, err := Decode(body(t, f)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Owners keep letters in the order of their keys, and phones take them in the order of Compare.
func TestRefsSortAsTheirBytesDo(t *testing.T) {
	refs := []Ref{{}, {Digest: [16]byte{1}}, {ID: ID{15: 1}}, {ID: ID{1}}, {Date: 1}, {Date: 256}, {Date: MaxDate}}
	for i, a := range refs {
		for j, b := range refs {
			if want := cmp.Compare(i, j); a.Compare(b) != want || bytes.Compare(a.Append(nil), Marshal(nil, &b)) != want {
				t.Errorf("%v and %v are out of order", a, b)
			}
		}
	}
}

func TestEveryReasonHasWords(t *testing.T) {
	for reason := None + 1; reason <= Reasons; reason++ {
		if reason.String() == "" {
			t.Errorf("reason %d has none", reason)
		}
	}
}

// A short frame that announces long lists must not make its reader allocate them.
func TestDecodingAllocatesInProportion(t *testing.T) {
	for number := range frameTypes {
		data := append([]byte{byte(number)}, bytes.Repeat([]byte{0x80, 0x04}, 8)...)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		Decode(data)
		runtime.ReadMemStats(&after)
		if n := after.TotalAlloc - before.TotalAlloc; n > 8<<10 {
			t.Errorf("%d bytes of type %d took %d", len(data), number, n)
		}
	}
}

// Whatever decodes must encode to something that decodes to the same.
func FuzzDecode(f *testing.F) {
	for _, frame := range samples(2) {
		f.Add(body(f, frame))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		original := bytes.Clone(data)
		frame, err := Decode(data)
		if !bytes.Equal(data, original) {
			t.Fatal("decoding changed its input")
		}
		if err != nil || frame == nil {
			return
		}
		if enclosed := reflect.ValueOf(frame).Elem().FieldByName("Frame"); enclosed.IsValid() && enclosed.IsNil() {
			return // an unknown type is dropped, never passed on
		}
		again, err := Decode(body(t, frame))
		if err != nil || !reflect.DeepEqual(again, frame) {
			t.Fatalf("%#v came back as %#v, %v", frame, again, err)
		}
	})
}
