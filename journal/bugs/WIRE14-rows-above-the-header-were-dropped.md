# WIRE14: an import dropped the policies that stood above the header

**Found by** a tester of the clients.

**How it showed.** A sheet was sorted with its header among its rows. The import took two of its five policies, and reported success.

**Cause.** Every line above the header was taken for a title.

**Fix.** The file is refused if such a line fills over half of the columns, or can be read as a policy with more than an id. The first test alone would miss a policy whose optional cells are empty.

**Cost.** A title that fills most columns must be deleted by hand. The message names its row.

**Test.** `TestAPolicyAboveTheHeaderIsNotTakenForATitle`.
