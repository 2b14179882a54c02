// Package load benchmarks real relays under more traffic than one machine's worth of real devices can make.
//
// A real device spends four times a relay's CPU on each message, mostly in public-key operations. The
// devices here send the same frames over the same TLS links, and check every letter, receipt and ack. On a long
// link (-trip) they send and ask for copies.
// But they seal nothing, verify no signature, keep no disk and never retry.
// TestLightDevicesSendWhatRealOnesDo keeps their frames like those of real devices.
package load
