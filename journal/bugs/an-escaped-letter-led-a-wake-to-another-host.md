# An escaped letter led a wake to a host that the roster did not list

With `fcm.googleapis.com` listed, `MayPushTo` took `https://fcm.googleap%C4%B0s.com/`. The address is all ASCII, as `CheckURL` demands, but
`url.Parse` undoes the escape, and Go's lower case of that letter, a dotted capital I, is a plain `i`. An HTTP client spells the same host
`fcm.xn--googleapis-v2f.com`, which anyone may register. So any enrolled device could have had its three relays post to a server of its
own. No release had this.

A host must now stand in the address exactly as it is parsed, so no escape can be in it. Browsers give out no such address. Making `CheckURL`
stricter was not chosen, since that could refuse a roster that is already signed.

`TestRelaysMayPostOnlyToTheListedPushServices` holds it.
