// The controls of the map.

const PLAYBACK_DURATION_S = 30;
const PLAYBACK_SPEEDS = [0.1, 0.3, 1, 3, 10, 30, 100, 300, 1000, 3000, 10000];
const POINTER_RADIUS_PIXELS = 12;
const CLICK_TOLERANCE_PIXELS = 4;
const SEARCH_ZOOM = Math.max(Math.sqrt(data.satelliteCount / 30), 1);
const MAX_ZOOM = 64;

const getControl = (name) => document.getElementById("map-" + name);
const [slider, playButton, speedSelect, tooltip, search] =
  ["time", "play", "speed", "tooltip", "search"].map(getControl);
let playbackRequest = null;
let dragDistance = 0;

function clampMagnitude(value, limit) {
  return Math.min(Math.max(value, -limit), limit);
}

function updateMap() {
  state = computeMapState(data, data.endS * (slider.valueAsNumber / slider.max));
  view.longitude = clampMagnitude(view.longitude, 180 - 180 / view.zoom);
  view.latitude = clampMagnitude(view.latitude, 90 - 90 / view.zoom);
  const flows = sumFlows(data, state, getControl("period").value === "run", view.selectedNode);
  const shown = getControl("flows").checked ? flows.slice(0, Number(getControl("limit").value)) : [];
  drawFrame(getControl("links").checked, shown);
  tooltip.hidden = true;
  getControl("status").textContent = describeMapState(data, state);
  getControl("flow-status").textContent = describeFlows(flows, shown.length);
  getControl("selection").textContent = view.selectedNode >= 0
    ? describeNode(data, state, view.selectedNode).replaceAll("\n", " · ")
    : search.value.trim() && "No satellite or station has this name.";
}

function locatePointer(event) {
  return [
    view.longitude + (event.offsetX - canvas.clientWidth / 2) * getDegreesPerPixel(),
    view.latitude - (event.offsetY - canvas.clientHeight / 2) * getDegreesPerPixel(),
  ];
}

function findNodeAtPointer(event) {
  const [x, y] = locatePointer(event);
  let nearest = -1, nearestDistance = POINTER_RADIUS_PIXELS * getDegreesPerPixel();
  for (let node = 0; node < data.nodeNames.length; node++) {
    const distance = Math.hypot(state.positions[2 * node] - x, state.positions[2 * node + 1] - y);
    if (distance < nearestDistance) [nearest, nearestDistance] = [node, distance];
  }
  return nearest;
}

// The point [x, y] keeps its position on the screen.
function zoomMap(factor, [x, y] = [view.longitude, view.latitude]) {
  const zoom = Math.min(Math.max(view.zoom * factor, 1), MAX_ZOOM);
  view.longitude = x + (view.longitude - x) * view.zoom / zoom;
  view.latitude = y + (view.latitude - y) * view.zoom / zoom;
  view.zoom = zoom;
  updateMap();
}

function handlePointerMove(event) {
  if (event.buttons) {
    dragDistance += Math.hypot(event.movementX, event.movementY);
    view.longitude -= event.movementX * getDegreesPerPixel();
    view.latitude += event.movementY * getDegreesPerPixel();
    updateMap();
    return;
  }
  const node = findNodeAtPointer(event);
  tooltip.hidden = node < 0;
  if (tooltip.hidden) return;
  tooltip.textContent = describeNode(data, state, node);
  const isRightHalf = event.offsetX > canvas.clientWidth / 2;
  tooltip.style.left = event.offsetX - (isRightHalf ? tooltip.offsetWidth + 12 : -12) + "px";
  tooltip.style.top = event.offsetY + 12 + "px";
}

function handleClick(event) {
  if (dragDistance > CLICK_TOLERANCE_PIXELS) return;
  view.selectedNode = findNodeAtPointer(event);
  search.value = data.nodeNames[view.selectedNode] ?? "";
  updateMap();
}

// Until the map is clicked or zoomed, the wheel scrolls the page.
function handleWheel(event) {
  const isActive = view.zoom > 1 || event.ctrlKey || document.activeElement === canvas;
  if (!isActive || (view.zoom === 1 && event.deltaY > 0)) return;
  event.preventDefault();
  zoomMap(2 ** (-event.deltaY / 300), locatePointer(event));
}

function handleSearch() {
  const text = search.value.trim().toLowerCase();
  const names = data.nodeNames.map((name) => name.toLowerCase());
  const match = names.includes(text) ? text : text && names.find((name) => name.includes(text));
  view.selectedNode = names.indexOf(match);
  if (view.selectedNode >= 0) {
    [view.longitude, view.latitude] = getPosition(view.selectedNode);
    view.zoom = Math.max(view.zoom, SEARCH_ZOOM);
  }
  updateMap();
}

function resetView() {
  Object.assign(view, { zoom: 1, selectedNode: -1 });
  search.value = "";
  updateMap();
}

function stopPlayback() {
  cancelAnimationFrame(playbackRequest);
  playbackRequest = null;
  playButton.textContent = "Play";
}

function startPlayback() {
  let fraction = slider.value / slider.max % 1, previousMs = performance.now();
  const advanceFrame = () => {
    const nowMs = performance.now();
    fraction += speedSelect.value * (nowMs - previousMs) / 1000 / data.endS;
    previousMs = nowMs;
    slider.value = slider.max * fraction;
    updateMap();
    if (fraction >= 1) stopPlayback();
    else playbackRequest = requestAnimationFrame(advanceFrame);
  };
  playButton.textContent = "Pause";
  advanceFrame();
}

slider.max = Math.max(2000, Math.ceil(data.endS / 5));
slider.value = slider.max * data.initialS / data.endS;
speedSelect.append(...PLAYBACK_SPEEDS.map((speed) => new Option(speed + "× real time", speed)));
speedSelect.value =
  PLAYBACK_SPEEDS.find((speed) => data.endS / speed <= PLAYBACK_DURATION_S) ?? PLAYBACK_SPEEDS.at(-1);
for (const name of data.nodeNames) getControl("names").append(new Option(name));
slider.addEventListener("input", () => { stopPlayback(); updateMap(); });
playButton.addEventListener("click", () => (playbackRequest ? stopPlayback() : startPlayback()));
for (const name of ["links", "flows", "period", "limit"]) {
  getControl(name).addEventListener("change", updateMap);
}
search.addEventListener("input", handleSearch);
getControl("zoom-in").addEventListener("click", () => zoomMap(2));
getControl("zoom-out").addEventListener("click", () => zoomMap(0.5));
getControl("reset").addEventListener("click", resetView);
getControl("png").addEventListener("click", () => buildMapImage().toBlob((blob) => saveBlob(blob, "map.png")));
canvas.addEventListener("pointerdown", () => { dragDistance = 0; });
canvas.addEventListener("pointermove", handlePointerMove);
canvas.addEventListener("pointerleave", () => { tooltip.hidden = true; });
canvas.addEventListener("click", handleClick);
canvas.addEventListener("dblclick", (event) => zoomMap(2, locatePointer(event)));
canvas.addEventListener("wheel", handleWheel, { passive: false });
addEventListener("resize", updateMap);
drawTraffic();
updateMap();

