// Draws the map and handles its controls. Canvas coordinates are degrees: (longitude, latitude).

const FLOW_WIDTH_COUNT = 8;
const PLAYBACK_DURATION_MS = 30000;
const TOOLTIP_RADIUS_DEG = 4;

const data = await loadMapData();
const [canvas, slider, playButton, tooltip, linkToggle, flowToggle] =
  ["canvas", "time", "play", "tooltip", "links", "flows"]
    .map((name) => document.getElementById("map-" + name));
const context = canvas.getContext("2d");
const markScale = Math.min(Math.max((600 / data.satelliteCount) ** 0.35, 0.3), 2.2);
const largestFlow = data.flowTiles.reduce((largest, count) => Math.max(largest, count), 1);
const landPath = buildLandPath();
let state;
let playbackRequest = null;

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

// A link across the antimeridian is traced at both edges of the map.
function traceLink(source, target, arrowSize) {
  const x = state.positions[2 * source], y = state.positions[2 * source + 1];
  const span = state.positions[2 * target] - x, dy = state.positions[2 * target + 1] - y;
  const shift = data.isGeographic ? 360 * Math.round(span / 360) : 0;
  const dx = span - shift;
  for (const startX of shift ? [x, x + shift] : [x]) {
    context.moveTo(startX, y);
    context.lineTo(startX + dx, y + dy);
    if (!arrowSize) continue;
    const scale = arrowSize / (Math.hypot(dx, dy) || 1), u = dx * scale, v = dy * scale;
    const tipX = startX + 0.65 * dx, tipY = y + 0.65 * dy;
    context.moveTo(tipX - u - 0.6 * v, tipY - v + 0.6 * u);
    context.lineTo(tipX, tipY);
    context.lineTo(tipX - u + 0.6 * v, tipY - v - 0.6 * u);
  }
}

function drawLinks() {
  context.strokeStyle = "#9fb4c7";
  context.lineWidth = 0.2 * markScale;
  context.beginPath();
  for (const row of state.links) traceLink(data.linkSources[row], data.linkTargets[row], 0);
  context.stroke();
}

function drawFlows() {
  const buckets = Array.from({ length: FLOW_WIDTH_COUNT }, () => []);
  for (let row = state.firstFlow; row < state.stopFlow; row++) {
    buckets[Math.ceil(FLOW_WIDTH_COUNT * data.flowTiles[row] / largestFlow) - 1].push(row);
  }
  context.strokeStyle = "#d55e00";
  buckets.forEach((rows, index) => {
    context.lineWidth = markScale * (0.22 + 0.07 * index);
    context.beginPath();
    for (const row of rows) traceLink(data.flowSources[row], data.flowTargets[row], markScale);
    context.stroke();
  });
}

function drawCircles(nodes, radius, fillColor) {
  context.fillStyle = fillColor;
  for (const node of nodes) {
    context.beginPath();
    context.arc(state.positions[2 * node], state.positions[2 * node + 1], radius, 0, 2 * Math.PI);
    context.fill();
  }
}

function drawNodes() {
  const satellites = [...state.isSunlit.keys()];
  drawCircles(state.faultyNodes, 2.1 * markScale, "#a23b7c");
  drawCircles(state.faultyNodes, 1.6 * markScale, "white");
  drawCircles(satellites, 1.05 * markScale, "#1f2933");
  drawCircles(satellites.filter((node) => state.isSunlit[node]), 0.85 * markScale, "#ffd54a");
  context.beginPath();
  for (let node = data.satelliteCount; node < data.nodeNames.length; node++) {
    const x = state.positions[2 * node], y = state.positions[2 * node + 1];
    context.moveTo(x, y + 2.8);
    context.lineTo(x - 2.6, y - 1.8);
    context.lineTo(x + 2.6, y - 1.8);
    context.closePath();
  }
  Object.assign(context, { fillStyle: "#0072b2", strokeStyle: "white", lineWidth: 0.8 });
  context.stroke();
  context.fill();
}

function drawMap() {
  state = computeMapState(data, data.endS * slider.valueAsNumber / slider.max);
  const width = 2 * Math.round(canvas.clientWidth * devicePixelRatio / 2);
  if (canvas.width !== width) Object.assign(canvas, { width, height: width / 2 });
  context.setTransform(width / 360, 0, 0, -width / 360, width / 2, width / 4);
  context.fillStyle = "white";
  context.fillRect(-180, -90, 360, 180);
  context.fillStyle = "#e6e9ec";
  context.fill(landPath);
  if (linkToggle.checked) drawLinks();
  if (flowToggle.checked) drawFlows();
  drawNodes();
  tooltip.hidden = true;
  document.getElementById("map-status").textContent = describeMapState(data, state);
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
  stripContext.fillStyle = "#d55e00";
  for (const { startS, endS, rate } of bars.filter((bar) => bar.rate > 0)) {
    const height = Math.max(strip.height * rate / largestRate, 2);
    stripContext.fillRect(startS * scale, strip.height - height, (endS - startS) * scale, height);
  }
}

function showTooltip(event) {
  const x = 360 * event.offsetX / canvas.clientWidth - 180;
  const y = 90 - 180 * event.offsetY / canvas.clientHeight;
  let nearest = -1, nearestDistance = TOOLTIP_RADIUS_DEG;
  for (let node = 0; node < data.nodeNames.length; node++) {
    const distance = Math.hypot(state.positions[2 * node] - x, state.positions[2 * node + 1] - y);
    if (distance < nearestDistance) [nearest, nearestDistance] = [node, distance];
  }
  tooltip.hidden = nearest < 0;
  if (tooltip.hidden) return;
  tooltip.textContent = describeNode(data, state, nearest);
  tooltip.style.left = event.offsetX - (x > 0 ? tooltip.offsetWidth + 12 : -12) + "px";
  tooltip.style.top = event.offsetY + 12 + "px";
}

function stopPlayback() {
  cancelAnimationFrame(playbackRequest);
  playbackRequest = null;
  playButton.textContent = "Play";
}

function startPlayback() {
  const startMs = performance.now() - PLAYBACK_DURATION_MS * (slider.value / slider.max % 1);
  const advanceFrame = () => {
    slider.value = slider.max * (performance.now() - startMs) / PLAYBACK_DURATION_MS;
    drawMap();
    if (slider.value === slider.max) stopPlayback();
    else playbackRequest = requestAnimationFrame(advanceFrame);
  };
  playButton.textContent = "Pause";
  advanceFrame();
}

slider.max = Math.max(2000, Math.ceil(data.endS / 5));
slider.value = slider.max * data.initialS / data.endS;
slider.addEventListener("input", () => { stopPlayback(); drawMap(); });
playButton.addEventListener("click", () => (playbackRequest ? stopPlayback() : startPlayback()));
for (const toggle of [linkToggle, flowToggle]) toggle.addEventListener("change", drawMap);
canvas.addEventListener("pointermove", showTooltip);
canvas.addEventListener("pointerleave", () => { tooltip.hidden = true; });
document.getElementById("map-png").addEventListener("click", () => {
  canvas.toBlob((blob) => saveBlob(blob, "map.png"));
});
addEventListener("resize", drawMap);
drawTraffic();
drawMap();

