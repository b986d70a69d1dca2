// Every value from the cluster enters the page as a text node or a property, never as markup.
"use strict";

const POLL_INTERVAL_MS = 1000;
const RATE_WINDOW_MS = 10000;
const MAX_ROW_COUNT = 15;

const getElement = (id) => document.getElementById(id);
// Move id -> [{time, bytes}], oldest first.
let progressSamples = new Map();

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

const createRow = (...cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
// The entry for unlisted volumes has a name in parentheses, and no history.
const createVolumeLink = (name) => name.startsWith("(") ? name : createElement("a", {href: "#" + encodeURIComponent(name)}, name);
const formatCount = (count) => count.toLocaleString("en-US");

function formatSize(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(byteCount, 1)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${units[exponent]}`;
}

function formatDuration(seconds) {
  if (seconds < 120) return `${Math.ceil(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

async function fetchDocument(path) {
  const token = sessionStorage.getItem("token");
  const headers = token ? {Authorization: `Bearer ${token}`} : {};
  const response = await fetch(path, {headers, signal: AbortSignal.timeout(15000)});
  getElement("login").hidden = response.status !== 401;
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

// Keeps an unchanged element, so that a poll does not take away the focus, a tooltip or a selection.
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.children[index];
    if (!current) parent.append(child);
    else if (!current.isEqualNode(child)) current.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
}

function renderTotals(status) {
  const createTotal = (label, value, isAlert) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {className: isAlert ? "alert" : ""}, value));
  const volumeCount = Object.values(status.volume_counts).reduce((sum, count) => sum + count, 0);
  const reachableCount = status.node_count - status.unreachable.length;
  updateChildren(getElement("totals"), [
    createTotal("Nodes reachable", `${formatCount(reachableCount)} of ${formatCount(status.node_count)}`, status.unreachable.length),
    createTotal("Volumes", formatCount(volumeCount)),
    createTotal("Volumes at risk", formatCount(status.at_risk_count), status.at_risk_count),
    createTotal("Allocated", formatSize(status.allocated_bytes)),
    createTotal("Moves", formatCount(status.move_count)),
    createTotal("Left to copy", formatSize(status.remaining_move_bytes)),
    createTotal("Stalled moves", formatCount(status.stalled_move_count), status.stalled_move_count),
  ]);
}

function createNodeBar(node, scaleBytes) {
  const detail = node.reachable
    ? `${formatSize(node.allocated_bytes)} allocated, ${formatSize(node.free_bytes)} free\n` +
      `${node.owner_count} owners, ${node.mirror_count} mirrors, ${node.witness_count} witnesses`
    : node.error;
  const bar = createElement("span", {className: `node ${node.state}`, title: `${node.name}: ${node.state}\n${detail}`});
  bar.style.setProperty("--fill", `${Math.round((100 * node.allocated_bytes) / scaleBytes)}%`);
  return bar;
}

function renderRacks(racks, nodes) {
  const scaleBytes = Math.max(1, ...nodes.map((node) => node.allocated_bytes));
  getElement("scale").textContent = formatSize(scaleBytes);
  racks.sort((first, second) => first.name.localeCompare(second.name, "en", {numeric: true}));
  updateChildren(getElement("racks"), racks.map((rack) => {
    const percent = (100 * rack.allocated_bytes) / Math.max(rack.capacity_bytes, 1);
    const drain = rack.role_count ? `draining, ${rack.role_count} roles left` : "no role left";
    const detail = rack.draining_count ? drain : `${percent.toFixed(0)}% of capacity`;
    const bars = nodes.filter((node) => node.rack === rack.name).map((node) => createNodeBar(node, scaleBytes));
    return createElement("div", {className: "rack"},
      createElement("strong", {}, rack.name),
      createElement("small", {}, `${formatSize(rack.allocated_bytes)}, ${detail}`),
      createElement("div", {className: "nodes"}, ...bars));
  }));
}

// Returns bytes per second, or 0 until the move has been seen twice.
function getRate(move) {
  const samples = progressSamples.get(move.id);
  const [first, last] = [samples[0], samples.at(-1)];
  return first === last ? 0 : Math.max(0, (1000 * (last.bytes - first.bytes)) / (last.time - first.time));
}

function renderMoves(moves, moveCount) {
  const time = performance.now();
  progressSamples = new Map(moves.map((move) => {
    const recent = (progressSamples.get(move.id) ?? []).filter((sample) => sample.time > time - RATE_WINDOW_MS);
    return [move.id, [...recent, {time, bytes: move.copied_bytes}]];
  }));
  updateChildren(getElement("moves"), moves.slice(0, MAX_ROW_COUNT).map((move) => {
    const rate = getRate(move);
    const progress = createElement("progress", {max: Math.max(move.total_bytes, 1), value: move.copied_bytes});
    const timeLeft = rate ? formatDuration(Math.max(0, move.total_bytes - move.copied_bytes) / rate) : "-";
    return createRow(createVolumeLink(move.volume), move.from, move.to, move.phase, progress,
      formatSize(move.total_bytes), rate ? `${formatSize(rate)}/s` : "-", timeLeft);
  }));
  const overflowNote = `The ${MAX_ROW_COUNT} with most bytes left, of ${formatCount(moveCount)}. fhv move list shows all.`;
  getElement("moves-note").textContent = moveCount === 0 ? "No move is in progress." : moveCount > MAX_ROW_COUNT ? overflowNote : "";
}

function renderProblems(status) {
  const problems = [...status.at_risk, ...status.stalled_moves].slice(0, MAX_ROW_COUNT);
  const omittedCount = status.at_risk_count + status.stalled_move_count - problems.length;
  updateChildren(getElement("problems"), problems.map((problem) => createRow(createVolumeLink(problem.name), problem.cause)));
  getElement("problems-note").textContent = problems.length === 0 ? "None." : omittedCount > 0 ? `And ${formatCount(omittedCount)} more.` : "";
}

async function showHistory() {
  const fragment = location.hash.slice(1);
  if (!fragment) return;
  let entries = [];
  let note = "";
  try {
    getElement("volume-name").value = decodeURIComponent(fragment);
    entries = (await fetchDocument(`dashboard/history/${fragment}`)).history.reverse();
  } catch (error) {
    note = `${getElement("volume-name").value}: ${error.message}`;
  }
  if (fragment !== location.hash.slice(1)) return;
  getElement("history-note").textContent = note;
  getElement("history-table").hidden = entries.length === 0;
  updateChildren(getElement("history"), entries.map((entry) =>
    createRow(entry.generation, new Date(entry.unix_ms).toISOString().slice(0, 19).replace("T", " "), entry.cause,
      entry.initiator, entry.owner, entry.mirror, entry.witness)));
}

async function pollFleet() {
  const connection = getElement("connection");
  try {
    const fleet = await fetchDocument("dashboard/fleet");
    renderTotals(fleet.status);
    renderRacks(fleet.status.racks, fleet.nodes);
    renderMoves(fleet.moves, fleet.status.move_count);
    renderProblems(fleet.status);
    getElement("fleet").hidden = false;
    Object.assign(connection, {className: "", textContent: `Last full scan ${formatDuration(fleet.scan_age_seconds)} ago`});
  } catch (error) {
    Object.assign(connection, {className: "alert", textContent: `Not current: ${error.message}`});
  }
  setTimeout(pollFleet, POLL_INTERVAL_MS);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  showHistory();
});
getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  history.replaceState(null, "", "#" + encodeURIComponent(getElement("volume-name").value.trim()));
  showHistory();
});
window.addEventListener("hashchange", showHistory);
showHistory();
pollFleet();
