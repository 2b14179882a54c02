# A proxy's success was taken for a refusal (D17)

**Who found it.** An independent review of the code.

**How it showed.** A tunnel that a proxy answered with 202 or 204 was given up.

**Cause.** Only 200 counted.

**Fix.** Any 2xx does.

**Cost.** None.

**Test.** `TestAnySuccessOpensAProxysTunnel`.
