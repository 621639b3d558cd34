# E56: a correction in a row whose text has no size was dropped

**Found by** an independent tester of the clients and connectors.

**How it showed.** A page set its columns side by side with `.row{font-size:0} .col{font-size:16px}`. A browser shows the correction in such a column. The reader dropped it, and the old report was paid.

**Cause.** A size of zero was taken to hide all that is inside, as `display:none` does. But an element inside can set the size again.

**Fix.** It hides text only until an element has a class, an id or a style, by which it may have been given a size. The same tester saw that a figure which a style strikes out was kept. It is now dropped, as with `<del>`.

**Tests.** Two rows of `extractions`, in `internal/web`.

**Cost.** A site has one more way to show a model what it hides from people. Text that gets its size back by its tag's name alone is still dropped.

## Found by an independent tester of the fix

**What the fix caused.** A `line-through` that a later rule undid dropped a correction.

**What got past it.** So did a fade-in, an inline `display:block`, and a size that another class set again. A struck figure came back if any rule gave it a size.

**Fix.** Each way to hide is weighed apart, over all of an element's names and its own style, and the strongest declaration wins (`cascade`). Five rows of `extractions` test it.

**Still open.** The reader is no browser. Text that gets its size back by its tag's name is dropped, and a struck figure is kept if any rule for its class takes the stroke off. `TestStylesAreReadAsABrowserWould` shows both.
