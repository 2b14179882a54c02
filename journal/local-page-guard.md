# Who gets into a local page

**Problem.** A loopback port is open to every account on the machine, and to every page in the
user's browser. The chat page can read all mail and send as the user.

| option | weakness |
| --- | --- |
| Check `Origin` and `Host` alone | Stops other pages, not other users. |
| Swap a link's secret for a cookie | Cookies ignore ports, so any other server on 127.0.0.1 that the user visits receives it. |
| Secret in the fragment, sent as a header | Images and downloads cannot send a header. |
| Ask the kernel who owns the peer socket | Different on each system. |
| Secret as the first element of the path | It stays in the browser's history. Chosen. |

The secret is new at each start, which bounds what the history gives away, and
`Referrer-Policy: no-referrer` keeps it off other sites. `Host`, `Origin` and `Sec-Fetch-Site` are
checked as well, so that a leaked link is useless to a web page; a browser test tries just that.
The program prints the link and does not start a browser, because other users can read a command
line.

A body is shown inline only if its first bytes are those of a JPEG, PNG, GIF or WebP. All else,
SVG and HTML included, is a download, since a script from a colleague's stolen phone would
otherwise run with the secret in its address.
