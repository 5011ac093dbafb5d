// Builds the downloaded image: the frame, with the page's legend and status lines below it.

const EXPORT_LINE_PIXELS = 20;

function drawLegendSymbol(target, element, x, y) {
  const style = getComputedStyle(element), path = new Path2D();
  const width = element.offsetWidth, height = element.offsetHeight;
  if (element.className === "station") {
    for (const [dx, dy] of [[0.5, -0.5], [1, 0.5], [0, 0.5]]) path.lineTo(x + dx * width, y + dy * height);
  } else if (width === height) path.arc(x + width / 2, y, width / 2, 0, 2 * Math.PI);
  else path.rect(x, y - height / 2, width, height);
  Object.assign(target, {
    fillStyle: style.backgroundColor, strokeStyle: style.outlineColor, lineWidth: parseFloat(style.outlineWidth),
  });
  target.fill(path);
  if (style.outlineStyle !== "none") target.stroke(path);
}

function buildMapImage() {
  const image = document.createElement("canvas"), target = image.getContext("2d");
  const symbols = [...document.querySelectorAll(".map-legend i:not(input:not(:checked) + i)")];
  const hasFlows = getControl("flows").checked, period = getControl("period").selectedOptions[0].text;
  const lines = [
    getControl("status").textContent.split(" · ").map((text) => ({ text })),
    symbols.map((symbol) => ({ symbol, text: symbol.parentElement.textContent })),
    hasFlows ? [{ text: `Tile flows ${period}:` }, { text: getControl("flow-status").textContent }] : [],
  ];
  target.font = LABEL_FONT;
  let y = canvas.clientWidth / 2 + EXPORT_LINE_PIXELS / 2;
  for (const items of lines) {
    let x = 8;
    for (const item of items) {
      item.indent = item.symbol ? item.symbol.offsetWidth + 6 : 0;
      const width = item.indent + target.measureText(item.text).width + 16;
      if (x + width > canvas.clientWidth) [x, y] = [8, y + EXPORT_LINE_PIXELS];
      Object.assign(item, { x, y });
      x += width;
    }
    y += EXPORT_LINE_PIXELS;
  }
  const scale = canvas.width / canvas.clientWidth;
  Object.assign(image, { width: canvas.width, height: y * scale });
  Object.assign(target, { fillStyle: "white", font: LABEL_FONT, textBaseline: "middle" });
  target.fillRect(0, 0, image.width, image.height);
  target.drawImage(canvas, 0, 0);
  target.scale(scale, scale);
  for (const item of lines.flat()) {
    if (item.symbol) drawLegendSymbol(target, item.symbol, item.x, item.y);
    target.fillStyle = INK_COLOR;
    target.fillText(item.text, item.x + item.indent, item.y);
  }
  return image;
}

