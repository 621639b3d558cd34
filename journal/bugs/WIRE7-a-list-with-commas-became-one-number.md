# WIRE7: an import read the list `100,200,300` as one number

**Found by** a tester of the clients.

**How it showed.** A list of tiers became `[100200300]`, and `1 000 2 500` became `[1, 0, 2, 500]`. The text `a,b` was one item.

**Cause.** A comma was taken for a separator only before a space. Any other comma reached the reader of numbers, which took it for a mark of thousands.

**Fix.** A list that is not JSON is refused if an item has a comma, a semicolon or a bar, or if a number looks like loose thousands. Addresses may have those marks, and texts may have bars. A number may have a comma if that is the stated decimal mark, or if a point is and the list has several items.

**Cost.** A text with a comma in it must be written as JSON. `2 500` is still two numbers, as the guide says, since nothing tells it from a list.

**Test.** `TestAListWithTwoReadingsIsRefused`.
