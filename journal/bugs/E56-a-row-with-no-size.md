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

## Found by an independent tester of the second fix

**What the fix caused.** `.withdrawn{display:none}` lost to any rule that mentioned the element's other class, such as `.note img{display:block}`. A withdrawn figure was read, and paid.

**Fix.** Such a rule can give back only a size. A row of `extractions` tests it. Text that one class hides and another shows again is dropped, as it was at first.

## A last attempt

**What failed.** Two rules made the page unavailable where its styles are in doubt. Each stopped its misreading, and neither cost any of the 181 pages of `TestNewsCorpus`. Both were undone, since they refuse pages that are now read rightly.

- To refuse a page that has text with no size failed `TestAwkwardPages` and two rows of `extractions`. That is a common way to hide text, and a scrap of it anywhere would put the whole page out of reach.
- To refuse a page that uses a class which one rule strikes and another does not failed the row "a stroke that a later rule undoes". Its correction could then never be read.

To tell these pages apart, the reader must match whole selectors against elements, as a browser does. That is possible, and was not built.

**Still open.** Text that gets its size back by its tag's name is dropped, and a struck figure is kept if any rule for its class takes the stroke off. `TestStylesAreReadAsABrowserWould` shows both.
