// Draws one frame of the map. Canvas coordinates are degrees: (longitude, latitude).

const FLOW_COLOR = "#d55e00", INK_COLOR = "#1f2933";
const LABEL_FONT = "12px system-ui, sans-serif";
const MAX_LABELLED_FLOW_COUNT = 30;
const MAX_LABELLED_NODE_COUNT = 60;

const data = await loadMapData();
const canvas = document.getElementById("map-canvas"), context = canvas.getContext("2d");
const view = { longitude: 0, latitude: 0, zoom: 1, selectedNode: -1 };
const landPath = buildLandPath();
let state;

function buildLandPath() {
  const path = new Path2D();
  let offset = 0;
  for (const size of data.landSizes) {
    for (let index = 0; index < size; index++, offset += 2) {
      path[index ? "lineTo" : "moveTo"](data.land[offset] / 10, data.land[offset + 1] / 10);
    }
  }
  return path;
}

function getDegreesPerPixel() {
  return 360 / canvas.clientWidth / view.zoom;
}

// Returns a satellite's radius in degrees. On the screen it grows with the zoom, up to a limit.
function getMarkRadius() {
  const scale = (600 / data.satelliteCount) ** 0.35 * view.zoom ** 0.4;
  return 0.8 * Math.min(Math.max(scale, 0.3), 2.2) / view.zoom;
}

function getPosition(node) {
  return state.positions.subarray(2 * node, 2 * node + 2);
}

function isVisible(node) {
  const [x, y] = getPosition(node);
  return Math.max(Math.abs(x - view.longitude), 2 * Math.abs(y - view.latitude)) <= 180 / view.zoom;
}

// Returns [x, y, dx, dy]. A link across the antimeridian has one segment at each edge of the map.
function listSegments(source, target) {
  const [x, y] = getPosition(source), [targetX, targetY] = getPosition(target);
  const shift = data.isGeographic ? 360 * Math.round((targetX - x) / 360) : 0;
  return (shift ? [x, x + shift] : [x]).map((start) => [start, y, targetX - x - shift, targetY - y]);
}

// Draws the labels in order of priority, each at the first free corner of its point.
// A label is omitted if it would overlap an earlier one or the edge of the map at every corner.
function drawLabels(labels) {
  const pixel = getDegreesPerPixel(), width = canvas.clientWidth, height = width / 2, boxes = [];
  context.setTransform(canvas.width / width, 0, 0, canvas.width / width, 0, 0);
  Object.assign(context, { font: LABEL_FONT, textBaseline: "top", strokeStyle: "white", lineWidth: 3 });
  const isFree = (box) => box.left >= 0 && box.top >= 0 && box.right <= width && box.bottom <= height
    && boxes.every((other) => box.right <= other.left || other.right <= box.left
      || box.bottom <= other.top || other.bottom <= box.top);
  for (const { text, position, color } of labels) {
    const x = width / 2 + (position[0] - view.longitude) / pixel;
    const y = height / 2 - (position[1] - view.latitude) / pixel;
    const textWidth = context.measureText(text).width + 4;
    const box = [y - 17, y + 4].flatMap((top) => [x + 7, x - 4 - textWidth].map(
      (left) => ({ left, top, right: left + textWidth, bottom: top + 14 }))).find(isFree);
    if (!box) continue;
    boxes.push(box);
    context.fillStyle = color;
    context.strokeText(text, box.left, box.top);
    context.fillText(text, box.left, box.top);
  }
}

function drawLinks() {
  context.strokeStyle = "#b9c8d6";
  context.lineWidth = 0.2 * getMarkRadius();
  context.beginPath();
  for (const row of state.links) {
    for (const [x, y, dx, dy] of listSegments(data.linkSources[row], data.linkTargets[row])) {
      context.moveTo(x, y);
      context.lineTo(x + dx, y + dy);
    }
  }
  context.stroke();
}

// Draws a half arrow on the right of its link, so that opposite flows do not cover each other.
// Returns the position of its label.
function drawArrow([x, y, dx, dy], width) {
  const length = Math.hypot(dx, dy) || 1, tip = length - getMarkRadius();
  const head = Math.min(2 * width + 5 * getDegreesPerPixel(), tip / 2);
  const locate = (along, across) =>
    [x + (along * dx + across * dy) / length, y + (along * dy - across * dx) / length];
  context.beginPath();
  for (const point of [[0, 0], [tip, 0], [tip - head, width + head / 3], [tip - head, width], [0, width]]) {
    context.lineTo(...locate(...point));
  }
  context.closePath();
  context.stroke();
  context.fill();
  return locate(0.65 * length, width);
}

// Returns the labels of the flows, the largest first.
function drawFlows(flows) {
  const visible = flows.filter(({ source, target }) => isVisible(source) || isVisible(target));
  const pixel = getDegreesPerPixel(), labels = [];
  Object.assign(context, { fillStyle: FLOW_COLOR, strokeStyle: "white", lineWidth: pixel });
  for (const { source, target, tileCount } of flows.toReversed()) {
    for (const segment of listSegments(source, target)) {
      const position = drawArrow(segment, pixel * (1 + 3 * tileCount / flows[0].tileCount));
      if (visible.length > MAX_LABELLED_FLOW_COUNT) continue;
      labels.unshift({ text: formatNumber(tileCount), position, color: "#8f3f00" });
    }
  }
  return labels;
}

function drawCircles(nodes, radius, fillColor) {
  context.fillStyle = fillColor;
  for (const node of nodes) {
    context.beginPath();
    context.arc(...getPosition(node), radius, 0, 2 * Math.PI);
    context.fill();
  }
}

// Returns the labels of the nodes.
function drawNodes() {
  const satellites = [...state.isSunlit.keys()], radius = getMarkRadius();
  const selected = view.selectedNode < 0 ? [] : [view.selectedNode], pixel = getDegreesPerPixel();
  const rings = [[state.leaders, "#009e73"], [state.faultyNodes, "#a23b7c"], [selected, "#0072b2"]];
  for (const [nodes, color] of rings) {
    drawCircles(nodes, radius + 5 * pixel, color);
    drawCircles(nodes, radius + 3 * pixel, "white");
  }
  drawCircles(satellites, radius, INK_COLOR);
  drawCircles(satellites.filter((node) => state.isSunlit[node]), 0.8 * radius, "#ffd54a");
  context.beginPath();
  for (let node = data.satelliteCount; node < data.nodeNames.length; node++) {
    const [x, y] = getPosition(node);
    context.moveTo(x, y + 8 * pixel);
    context.lineTo(x - 7 * pixel, y - 5 * pixel);
    context.lineTo(x + 7 * pixel, y - 5 * pixel);
    context.closePath();
  }
  Object.assign(context, { fillStyle: "#0072b2", strokeStyle: "white", lineWidth: 2 * pixel });
  context.stroke();
  context.fill();
  const visible = [...data.nodeNames.keys()].filter(isVisible);
  const named = [...selected, ...state.leaders, ...visible.length <= MAX_LABELLED_NODE_COUNT ? visible : []];
  return [...new Set(named)].map(
    (node) => ({ text: data.nodeNames[node], position: getPosition(node), color: INK_COLOR }));
}

function drawFrame(hasLinks, flows) {
  const width = 2 * Math.round(canvas.clientWidth * devicePixelRatio / 2);
  if (canvas.width !== width) Object.assign(canvas, { width, height: width / 2 });
  const scale = view.zoom * width / 360;
  context.setTransform(
    scale, 0, 0, -scale, width / 2 - scale * view.longitude, width / 4 + scale * view.latitude);
  Object.assign(context, { fillStyle: "white", lineJoin: "round" });
  context.fillRect(-180, -90, 360, 180);
  context.fillStyle = "#e6e9ec";
  context.fill(landPath);
  if (hasLinks) drawLinks();
  const flowLabels = drawFlows(flows);
  drawLabels([...drawNodes(), ...flowLabels]);
}

// Draws each epoch's tile hops per second above the slider.
function drawTraffic() {
  const strip = document.getElementById("map-traffic"), stripContext = strip.getContext("2d");
  const bars = data.epochEndsS.map((endS, index) => {
    const startS = data.epochEndsS[index - 1] ?? 0;
    const counts = data.flowTiles.subarray(data.flowOffsets[index], data.flowOffsets[index + 1]);
    return { startS, endS, rate: counts.reduce((sum, count) => sum + count, 0) / (endS - startS) };
  });
  const largestRate = bars.reduce((largest, bar) => Math.max(largest, bar.rate), 0);
  const scale = strip.width / data.endS;
  stripContext.fillStyle = FLOW_COLOR;
  for (const { startS, endS, rate } of bars.filter((bar) => bar.rate > 0)) {
    const height = Math.max(strip.height * rate / largestRate, 2);
    stripContext.fillRect(startS * scale, strip.height - height, (endS - startS) * scale, height);
  }
}

