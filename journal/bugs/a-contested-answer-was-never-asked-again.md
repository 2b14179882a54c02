# Someone whose answers had no known order was not asked again

K14. Found by the independent check of 3.0.0.

**How it showed.** Her old phone said `safe`, and her new one `help` before it had the time. The row kept `order_unknown` for good.

**Cause.** The caller named only the calls for help that stood. Her phone knew that one, and so saw nothing to ask.

**Fix.** It also names each `safe` that contests one.

**Cost.** Six bytes for each.

**Tests.** `TestSomeoneWhoseAnswersHaveNoKnownOrderIsAskedAgain`.
