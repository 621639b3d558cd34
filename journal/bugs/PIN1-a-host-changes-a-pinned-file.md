# PIN1: a host could change what a pinned file said

**How it showed.** A file was pinned by its `sha256`, and never changed. Its host changed only a style sheet, which then hid the word "not". The answer went from "no" to `sources_conflict`.

**Cause.** The pin covered the file's bytes, but the text that a model saw depended on more. A sheet was one of six ways. The others were a frame, the `Content-Type` with its charset, a `Link` to a next page, a `Refresh` header, and a redirect to an address that the model is shown.

**Fix.** A pinned file is read from its bytes and the template's request alone. Nothing else is fetched, its headers are dropped, and it keeps the address that was asked for.

**Cost.** The file must show its own type and charset, or the template must declare them. A file with a frame counts as cut short, so it can report but cannot be silent.

**Test.** `TestAHostCannotChangeWhatAPinnedFileSays`.
