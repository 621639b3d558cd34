# E79: text that only screen readers skip was dropped

**Found by** an independent tester of the clients and connectors.

**How it showed.** A correction stood once under `aria-hidden="true"` for the eye, and once under `sr-only` for the ear. The reader dropped both, and the old figure was paid. It also dropped `<dialog open>` and `class="hidden min-[600px]:block"`.

**Cause.** The attribute was taken to hide, which it does not. Every dialog was taken to be closed, and only four widths of screen were known.

**Fix.** Words within a line are read despite the attribute, unless they are an icon's name. A box that has it is often hidden by a style sheet that is not read, so what it would add to the article joins the rest:
the page is read with and without it. An open dialog is read as a banner is. `2xl:` and `min-[…]:` undo `hidden`.

**Tests.** `TestWhatOnlyScreenReadersSkipIsRead` and `TestABoxThatMayBeHiddenIsDoubtedUnderABriefToo`.

**Cost.** A page with such a box is parsed twice. If a linked sheet does hide the box, and it would change the answer, the site is unavailable. Of 181 real news pages, three gain a line of text and two gain a line or two in their rest. None is newly cut or unavailable.
