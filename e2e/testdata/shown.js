// Writes out what the page shows, by where the browser has put it. It takes the items' numbers, with commas between them.
markers => {
  const numbers = markers.split(",");
  const isShown = element => element.getClientRects().length > 0;

  // Figures that touch are one number only if they stand at one height.
  function textOf(block) {
    let text = "", height = 0;
    for (const walker = document.createTreeWalker(block, NodeFilter.SHOW_TEXT); walker.nextNode(); ) {
      const node = walker.currentNode, holder = node.parentElement, range = new Range();
      if (holder.closest("h1, p, li, td, th") !== block || !holder.checkVisibility({visibilityProperty: true})) continue;
      range.selectNode(node);
      const top = range.getBoundingClientRect().top, sign = getComputedStyle(holder, "::before").content;
      if (/\d$/.test(text) && /^\d/.test(node.data) && Math.abs(top - height) > 1) text += top < height ? "^" : " ";
      text += (sign === "none" ? "" : JSON.parse(sign)) + node.data;
      height = top;
    }
    return text;
  }

  function rowOf(row) {
    const table = row.closest("table"), cells = [...table.querySelectorAll("td, th")].filter(isShown);
    const {top, bottom} = row.getBoundingClientRect();
    return [...table.rows[0].cells].map(heading => {
      const {left, right} = heading.getBoundingClientRect(), x = (left + right) / 2, y = (top + bottom) / 2;
      const covers = box => box.left <= x && x <= box.right && box.top <= y && y <= box.bottom;
      const cell = cells.find(cell => covers(cell.getBoundingClientRect()));
      return cell ? textOf(cell) : "";
    }).join(" | ");
  }

  return [...document.querySelectorAll("h1, p, li, tr")].filter(isShown)
    .map(block => block.matches("tr") ? rowOf(block) : (block.matches("li") ? numbers.shift() : "") + textOf(block))
    .map(line => line.replace(/ +/g, " ").replace(/[ |]+$/, "").trim())
    .filter(line => line).join("\n");
}
