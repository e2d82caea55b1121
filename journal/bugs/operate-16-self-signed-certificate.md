# operate-16: a self-signed certificate was refused

**Cause.** `openssl req -x509` marks its certificate as an authority, and webpki refuses that of a server.

**Fix.** On that error alone, the client accepts a certificate that equals a trusted one and has the server's name. webpki has checked the dates by then.

**Test.** `operate_self_signed_certificate_refused.py`.

**Cost.** The trusted certificates are read again for each such connection.
