# A bridge did not check its gate's key (K46, L16)

**Found by** [the design's own notes](../gates.md), and an audit of the stated limits. A server at the gate's address was given the secret path by nginx and by Caddy.

**Cause.** Both take a trusted certificate only from a file, and `add` only printed a configuration.

**Fix.** The gate's key is its own authority. `add` writes that certificate to `HOST.upstream.pem`, and both configurations trust nothing else. It first calls the gate as a web server would, and so refuses a gate of 3.0.0.

**Cost.** One more file on each bridge. Existing bridges check nothing until they are added again.

**Test.** `TestThePrintedConfigurationsWork`, on real nginx and Caddy.
