package web

import "io/fs"

// What is read of a pinned file follows from its bytes and its request alone. Its host may be a party to the
// question, and could otherwise change the words by a header, a redirect, a style sheet or a frame.

// noFiles is all that a pinned file can load.
func noFiles(string) ([]byte, string, error) { return nil, "", fs.ErrNotExist }

// withoutHeaders returns a download less all that its host said about the bytes. Their digest shows that they are whole.
func (d download) withoutHeaders() download {
	return download{address: d.address, status: d.status, body: d.body, release: d.release, sent: d.sent}
}
