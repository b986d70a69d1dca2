// Every value from the cluster enters the page as a text node or a property, never as markup.
"use strict";

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 5000;
const HISTORY_INTERVAL_MS = 10000;
const HISTORY_TIMEOUT_MS = 15000;
const RATE_WINDOW_MS = 10000;
const MAX_SCAN_AGE_SECONDS = 120;
const MAX_NAME_COUNT = 12;
const FULL_FRACTION = 0.9;
const MEMBER_COUNT = 3;

const getElement = (id) => document.getElementById(id);
// By the id of each paged table.
const pages = {volumes: 0, problems: 0, moves: 0, shards: 0};
// Volume name -> [{time, bytesByMove}], oldest first.
let progressSamples = new Map();
let shownHistory = {};  // {name, generation, time}
let lastUpdateDate = null;
let pollNumber = 0;
let pollTimer = null;

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// The entry for unlisted volumes has a name in parentheses, and no history.
const createVolumeLink = (name) => name.startsWith("(") ? name : createElement("a", {href: "#" + encodeURIComponent(name)}, name);
const createCode = (text) => createElement("code", {}, text);
const formatCount = (count, noun) => count.toLocaleString("en-US") + (noun ? ` ${noun}${count === 1 ? "" : "s"}` : "");
const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;
const sumValues = (elements, getValue) => elements.reduce((sum, element) => sum + getValue(element), 0);

function formatSize(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(byteCount, 1)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${units[exponent]}`;
}

function formatDuration(seconds) {
  if (seconds < 120) return `${Math.ceil(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

function formatNames(names) {
  const omittedCount = names.length - MAX_NAME_COUNT;
  return names.slice(0, MAX_NAME_COUNT).join(", ") + (omittedCount > 0 ? ` and ${formatCount(omittedCount)} more` : "");
}

function getSelectedName() {
  try {
    return decodeURIComponent(location.hash.slice(1));
  } catch {
    return location.hash.slice(1);
  }
}

// An error that the orchestrator sent has its HTTP status.
async function fetchDocument(path, timeoutMs) {
  const token = sessionStorage.getItem("token");
  // Other characters are invalid in a header, and are in no token.
  const headers = token ? {Authorization: `Bearer ${encodeURIComponent(token)}`} : {};
  const response = await fetch(path, {headers, signal: AbortSignal.timeout(timeoutMs)});
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.message), {status: response.status});
  return body;
}

const getKey = (node) => node.dataset?.key;

function updateNode(current, next) {
  if (current.isEqualNode(next)) return;
  if (current.nodeType === Node.TEXT_NODE) {
    current.data = next.data;
    return;
  }
  for (const name of current.getAttributeNames()) if (!next.hasAttribute(name)) current.removeAttribute(name);
  for (const {name, value} of next.attributes) {
    // The content security policy refuses a style attribute.
    if (name === "style") current.style.cssText = value;
    else if (current.getAttribute(name) !== value) current.setAttribute(name, value);
  }
  updateChildren(current, [...next.childNodes]);
}

// Changes the existing nodes, so that a poll takes away no click, focus or selection. An element with a key only ever
// stands for that key, so a click cannot reach another volume.
function updateChildren(parent, children) {
  const focused = document.activeElement;
  const keys = new Set(children.map(getKey));
  for (const current of [...parent.childNodes]) if (getKey(current) !== undefined && !keys.has(getKey(current))) current.remove();
  children.forEach((child, index) => {
    const candidates = [...parent.childNodes].slice(index, getKey(child) === undefined ? index + 1 : undefined);
    const current = candidates.find((node) => node.nodeName === child.nodeName && getKey(node) === getKey(child));
    if (current !== parent.childNodes[index] || !current) parent.insertBefore(current ?? child, parent.childNodes[index] ?? null);
    if (current) updateNode(current, child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
  if (focused.isConnected && document.activeElement !== focused) focused.focus({preventScroll: true});
}

// `rows` has one array of cells per row, of which the first is its key. Each cell gets its column's name, which narrow
// screens show.
function renderRows(id, rows) {
  const labels = [...getElement(id).closest("table").querySelectorAll("th")].map((header) => header.textContent);
  updateChildren(getElement(id), rows.map((cells) => {
    const row = createElement("tr", {}, ...cells.map((content, index) => {
      const cell = createElement("td", {}, content);
      if (labels[index] && (index > 0 || id === "history" || id === "shards")) cell.dataset.label = labels[index];
      return cell;
    }));
    row.dataset.key = row.firstChild.textContent;
    return row;
  }));
}

function renderPage(id, list, emptyText, createCells) {
  pages[id] = list.page;
  renderRows(id, list.rows.map(createCells));
  const range = `${formatCount(list.offset + 1)} to ${formatCount(list.offset + list.rows.length)} of ${formatCount(list.count)}`;
  updateChildren(getElement(`${id}-pager`), list.page_count === 1 ? (list.count ? [] : [createElement("span", {}, emptyText)]) : [
    createElement("span", {}, range),
    createElement("button", {value: -1, disabled: list.page === 0}, "Previous"),
    createElement("button", {value: 1, disabled: list.page + 1 === list.page_count}, "Next"),
  ]);
}

// An operator has switched such a node off on purpose: no volume depends on it any more, or it is in maintenance.
const isDrained = (node, {drains}) => Object.hasOwn(drains, node.rack) && drains[node.rack].pending_count === 0 && drains[node.rack].nodes.includes(node.name);
const isInMaintenance = (node, {maintenance}) => maintenance.includes(node.name);
const listFailedNodes = (fleet) => fleet.nodes.filter((node) => node.state === "disk_hung" ||
  (!node.reachable && !fleet.retired.includes(node.name) && !isDrained(node, fleet) && !isInMaintenance(node, fleet)));

function renderTotals(fleet) {
  const {status, nodes} = fleet;
  const createTotal = (label, value, note, isAlert) => createElement("div", {}, createElement("dt", {}, label),
    createElement("dd", {className: isAlert ? "alert" : ""}, value), createElement("dd", {className: "note"}, note));
  const states = Object.entries(status.volume_counts).filter(([, count]) => count > 0);
  const reachableNodes = nodes.filter((node) => node.reachable);
  const usedFraction = sumValues(reachableNodes, (node) => node.used_fraction * node.capacity_bytes) / Math.max(status.capacity_bytes, 1);
  const [fullestNode] = status.fullest_nodes;
  const formatTotal = (count) => status.complete ? formatCount(count) : (count ? `at least ${formatCount(count)}` : "unknown");
  updateChildren(getElement("totals"), [
    createTotal("Nodes reachable", `${formatCount(reachableNodes.length)} of ${formatCount(status.node_count)}`,
      `in ${formatCount(status.racks.length, "rack")}`, listFailedNodes(fleet).length),
    createTotal("Volumes", formatTotal(sumValues(states, ([, count]) => count)),
      states.map(([state, count]) => `${formatCount(count)} ${state}`).join(", ")),
    createTotal("Volumes at risk", formatTotal(status.at_risk_count - (status.complete ? 0 : 1)), "", status.at_risk_count),
    createTotal("Space used", reachableNodes.length ? formatPercent(usedFraction) : "unknown",
      reachableNodes.length ? `${formatSize(status.allocated_bytes)} allocated of ${formatSize(status.capacity_bytes)}` : ""),
    createTotal("Fullest node", fullestNode ? formatPercent(fullestNode.used_fraction) : "-", fullestNode?.name ?? "",
      fullestNode?.used_fraction >= FULL_FRACTION),
    createTotal("Moves", formatTotal(status.move_count), status.move_count ? `${formatSize(status.remaining_move_bytes)} left to copy` : ""),
    createTotal("Stalled moves", formatTotal(status.stalled_move_count), "", status.stalled_move_count),
  ]);
}

// Returns what becomes of the volumes of nodes that are down, as the parts of a sentence.
function describeRepair({status, nodes}, nodeName) {
  if (status.volume_counts.unknown || !status.complete) return ["Start it: a volume that lacks two members cannot be repaired without them"];
  if (new Set(nodes.filter((node) => node.state === "active").map((node) => node.host)).size < MEMBER_COUNT) {
    return ["Start it, or add or uncordon a host: a repair needs three active hosts"];
  }
  return ["If other hosts have space, its volumes are repaired there after the grace period, or at once with ", createCode(`fhv drain --node ${nodeName}`)];
}

// Each notice names what is wrong, and the next step.
function renderNotices(fleet) {
  const {status, nodes, drains, retired} = fleet;
  const notices = [];
  const addNotice = (title, ...advice) => notices.push(createElement("li", {}, createElement("strong", {}, title), " ", ...advice));
  const describeNodes = (selected) => formatNames(selected.map((node) => `${node.name} (rack ${node.rack})`));
  const getArgument = (selected) => selected.length === 1 ? selected[0].name : "NODE";
  const downNodes = listFailedNodes(fleet);
  if (downNodes.length) {
    const [first] = downNodes;
    const name = getArgument(downNodes);
    // A retirement is refused if it omits another member of a volume that is down too.
    const retiredNames = downNodes.length <= MAX_NAME_COUNT ? downNodes.map((node) => node.name).join(" ") : "NODE...";
    addNotice(`Down: ${describeNodes(downNodes)}.`, `${first.error ?? `The disk of ${first.name} hangs`}. Check `,
      createCode(`systemctl status fhv-node@${name}`), " on its host. ", ...describeRepair(fleet, name),
      downNodes.length === 1 ? ". Only if it will never return, switch it off for good, since it may only be cut off, and then run "
        : ". Start those that can return. Only if the rest never will, switch them off for good, since they may only be cut off, and then name them all in ",
      createCode(`fhv node retire ${retiredNames} --powered-off`), ".");
  }
  const stoppedNodes = nodes.filter((node) => !node.reachable && isInMaintenance(node, fleet) && !isDrained(node, fleet) && !retired.includes(node.name));
  if (stoppedNodes.length) {
    addNotice(`Stopped for maintenance: ${describeNodes(stoppedNodes)}.`, "Its volumes can have one complete copy meanwhile. Start it, and run ",
      createCode(`fhv node maintenance ${getArgument(stoppedNodes)} --end`), ".");
  }
  const retiredNodes = nodes.filter((node) => retired.includes(node.name));
  if (retiredNodes.length) {
    addNotice(`Retired: ${describeNodes(retiredNodes)}.`, "Start it with an empty disk, or run ", createCode(`fhv cluster remove-node ${getArgument(retiredNodes)}`),
      ". A volume with no surviving copy is lost, and stays listed until ", createCode("fhv volume delete NAME"), ".");
  }
  const slowNodes = nodes.filter((node) => node.is_slow);
  if (slowNodes.length) {
    addNotice(`Slow: ${formatNames(slowNodes.map((node) => `${node.name} (${node.slow_cause.replace("_", " ")} on host ${node.host})`))}.`,
      "Its volumes run on other hosts, and it returns to service once it stays healthy. Before a repair, run ",
      createCode(`fhv drain --node ${getArgument(slowNodes)}`), ".");
  }
  const fullNodes = nodes.filter((node) => node.used_fraction >= FULL_FRACTION);
  if (fullNodes.length) addNotice(`Almost full: ${describeNodes(fullNodes)}.`, "Run ", createCode("fhv rebalance"), ", or add nodes.");
  for (const [rack, drain] of Object.entries(drains)) {
    if (drain.state !== "blocked" && !drain.permanently_blocked) continue;
    const isWholeRack = drain.nodes.length === status.racks.find(({name}) => name === rack).node_count;
    const selection = isWholeRack ? `--rack ${rack}` : drain.nodes.map((name) => `--node ${name}`).join(" ");
    const title = drain.state === "blocked" ? "is blocked" : `cannot move ${formatCount(drain.permanently_blocked_count, "volume")}`;
    addNotice(`The drain in rack ${rack} ${title}.`, drain.obstacle ?? `${drain.permanently_blocked.name}: ${drain.permanently_blocked.cause}`,
      ". It continues by itself once the cause is gone; ", createCode(`fhv drain ${selection} --cancel`), " ends it.");
  }
  updateChildren(getElement("notices"), notices);
  getElement("notice-section").hidden = notices.length === 0;
}

function createNodeBar(node, fleet) {
  let state = node.state;
  if (!node.reachable && isInMaintenance(node, fleet)) state = "maintenance";
  if (!node.reachable && isDrained(node, fleet)) state = "drained";
  const detail = node.reachable
    ? `${formatPercent(node.used_fraction)} used, ${formatSize(node.allocated_bytes)} allocated, ${formatSize(node.free_bytes)} free\n` +
      `${node.owner_count} owners, ${node.mirror_count} mirrors, ${node.witness_count} witnesses`
    : node.error;
  const bar = createElement("span", {className: `node ${state}`, title: `${node.name}: ${state}\n${detail}`});
  bar.style.setProperty("--fill", formatPercent(node.used_fraction));
  return bar;
}

function describeDrain(drain, rack, {status}) {
  const scope = drain.nodes.length === rack.node_count ? "" : `${formatCount(drain.nodes.length, "node")}: `;
  if (drain.state === "drained") {
    return `${scope}no role left, ${drain.nodes.every((name) => status.unreachable.includes(name)) ? "switched off" : "safe to power off"}`;
  }
  const blocked = drain.state !== "blocked" && drain.permanently_blocked ? `, ${formatCount(drain.permanently_blocked_count)} blocked` : "";
  const state = drain.state === "draining" ? drain.state : `drain ${drain.state}`;
  return `${scope}${state}, ${drain.pending_count ? `${formatCount(drain.pending_count, "volume")} left` : "end not confirmed"}${blocked}`;
}

function renderRacks(fleet) {
  const {status, nodes, drains} = fleet;
  const racks = status.racks.sort((first, second) => first.name.localeCompare(second.name, "en", {numeric: true}));
  updateChildren(getElement("racks"), racks.map((rack) => {
    const rackNodes = nodes.filter((node) => node.rack === rack.name);
    const usedFraction = sumValues(rackNodes, (node) => node.used_fraction * node.capacity_bytes) / Math.max(rack.capacity_bytes, 1);
    const usage = rack.capacity_bytes ? `${formatSize(rack.allocated_bytes)}, ${formatPercent(usedFraction)} used` : "down";
    const drain = Object.hasOwn(drains, rack.name) ? drains[rack.name] : null;
    return createElement("div", {className: "rack"},
      createElement("div", {}, createElement("strong", {}, rack.name), " ",
        createElement("small", {className: drain?.permanently_blocked ? "blocked" : drain?.state ?? "", title: drain?.obstacle ?? ""},
          drain ? describeDrain(drain, rack, fleet) : usage)),
      createElement("div", {className: "nodes"}, ...rackNodes.map((node) => createNodeBar(node, fleet))));
  }));
}

// Returns bytes per second, or 0 until a move of the volume has been seen twice.
function getRate(name) {
  const samples = progressSamples.get(name);
  const [first, last] = [samples[0], samples.at(-1)];
  const byteCount = sumValues([...last.bytesByMove], ([id, bytes]) => Math.max(0, bytes - (first.bytesByMove.get(id) ?? bytes)));
  return first === last ? 0 : (1000 * byteCount) / (last.time - first.time);
}

function renderMoves(list) {
  const time = performance.now();
  progressSamples = new Map(list.rows.map(({name, moves}) => {
    const recent = (progressSamples.get(name) ?? []).filter((sample) => sample.time > time - RATE_WINDOW_MS);
    return [name, [...recent, {time, bytesByMove: new Map(moves.map((move) => [move.id, move.copied_bytes]))}]];
  }));
  renderPage("moves", list, getElement("search").value ? "No move matches." : "No move is in progress.", ({name, moves}) => {
    const describeNodes = (key) => {
      const names = new Set(moves.map((move) => move[key]));
      return names.size === 1 ? moves[0][key] : formatCount(names.size, "node");
    };
    const [totalBytes, copiedBytes] = ["total_bytes", "copied_bytes"].map((key) => sumValues(moves, (move) => move[key]));
    const phase = moves.some((move) => move.phase === "seeding") ? "seeding" : moves[0].phase;
    const rate = phase === "paused" ? 0 : getRate(name);
    return [createVolumeLink(name), describeNodes("from"), describeNodes("to"), phase,
      createElement("progress", {max: Math.max(totalBytes, 1), value: copiedBytes}), formatSize(totalBytes),
      rate ? `${formatSize(rate)}/s` : "-", rate ? formatDuration(Math.max(0, totalBytes - copiedBytes) / rate) : "-"];
  });
}

const describeKind = (volume) => volume.kind + (volume.shard_count > 1 ? `, ${formatCount(volume.shard_count, "shard")}` : "");
const describeAllocation = (volume) => (volume.allocated_bytes === null ? "unknown" : formatSize(volume.allocated_bytes)) +
  (volume.size ? ` of ${formatSize(volume.size)}` : "");
const createState = (volume) => createElement("span", {className: volume.state}, volume.state);

function renderVolumes({status, volumes}) {
  const emptyText = `No volume ${getElement("search").value ? "matches" : "exists"}.`;
  renderPage("volumes", volumes, status.complete ? emptyText : "Unknown: the unreachable nodes may hold volumes.", (volume) => [
    createVolumeLink(volume.name), describeKind(volume), createState(volume), volume.owner ?? "-",
    volume.size && volume.allocated_bytes !== null ? formatPercent(volume.allocated_bytes / volume.size) : "-", describeAllocation(volume)]);
}

// A query for a history reaches every node, so it is repeated only for a new generation, or after an interval.
async function refreshHistory(name, generation) {
  const isSameVolume = shownHistory.name === name;
  if (isSameVolume && shownHistory.generation === generation && performance.now() < shownHistory.time + HISTORY_INTERVAL_MS) return;
  const request = shownHistory = {name, generation, time: performance.now()};
  if (!isSameVolume) getElement("history-table").hidden = true;
  let entries = [];
  let note = "";
  try {
    entries = (await fetchDocument(`dashboard/history/${encodeURIComponent(name)}`, HISTORY_TIMEOUT_MS)).history.reverse();
  } catch (error) {
    note = `${name}: ${error.message}`;
  }
  if (shownHistory !== request) return;
  getElement("history-note").textContent = note;
  getElement("history-table").hidden = entries.length === 0;
  renderRows("history", entries.map((entry) => [entry.generation, new Date(entry.unix_ms).toISOString().slice(0, 19).replace("T", " "),
    entry.cause, entry.initiator, entry.owner, entry.mirror, entry.witness]));
}

function renderDetail(name, volume) {
  const isNewlySelected = name && shownHistory.name !== name;
  getElement("detail-section").hidden = !name;
  if (!name) {
    shownHistory = {};
    return;
  }
  getElement("detail-name").textContent = name;
  const members = volume?.owner ? `; owner ${volume.owner}, mirror ${volume.mirror}, witness ${volume.witness}` : "";
  updateChildren(getElement("detail"), volume ? [createState(volume),
    createElement("span", {}, `; ${describeKind(volume)}; ${describeAllocation(volume)}${members}`)] : []);
  const describeMove = (move) => `${move.from} to ${move.to}: ${move.phase}, ${formatSize(move.copied_bytes)} of ${formatSize(move.total_bytes)}`;
  const shards = volume && (volume.shard_count > 1 || volume.shards.rows[0].move) ? volume.shards : {page: 0, page_count: 1, offset: 0, count: 0, rows: []};
  renderPage("shards", shards, "", (shard) => [shard.index, createState(shard), shard.owner ?? "-", shard.mirror ?? "-", shard.witness ?? "-",
    describeAllocation(shard), shard.move ? describeMove(shard.move) : "-"]);
  refreshHistory(name, volume?.generation);
  if (isNewlySelected) getElement("detail-section").scrollIntoView({block: "nearest"});
}

// An empty `cause` means that the figures are current.
function renderStaleness(cause) {
  Object.assign(getElement("connection"), {hidden: !cause, textContent: `Not current: ${cause}`});
  getElement("fleet").classList.toggle("stale", Boolean(cause));
}

function renderFleet(fleet, selectedName) {
  lastUpdateDate = new Date();
  getElement("login").hidden = true;
  getElement("fleet").hidden = false;
  renderTotals(fleet);
  renderNotices(fleet);
  renderRacks(fleet);
  renderPage("problems", fleet.problems, "None.", (problem) => [createVolumeLink(problem.name), problem.cause]);
  renderMoves(fleet.moves);
  renderVolumes(fleet);
  renderDetail(selectedName, fleet.selected);
  const age = formatDuration(fleet.scan_age_seconds);
  getElement("scan-age").textContent = `Last full scan ${age} ago`;
  renderStaleness(fleet.scan_age_seconds > MAX_SCAN_AGE_SECONDS ? `the orchestrator has not completed a scan for ${age}.` : "");
}

function renderFailure(error) {
  const needsToken = error.status === 401;
  getElement("scan-age").textContent = "";
  getElement("login").hidden = !needsToken;
  if (needsToken) {
    getElement("fleet").hidden = true;
    getElement("login-error").textContent = sessionStorage.getItem("token") ? `Sign-in failed: ${error.message}.` : "";
    return renderStaleness("");
  }
  const age = lastUpdateDate ? ` The figures below are from ${lastUpdateDate.toLocaleString()}.` : "";
  renderStaleness(error.status ? `${error.message}.${age}` :
    `the orchestrator does not answer.${age} I/O continues, but no repair starts. Check systemctl status fhv-orchestrator, or run fhv status.`);
}

// A call supersedes the poll that is in progress or scheduled.
async function pollFleet() {
  const ownNumber = ++pollNumber;
  clearTimeout(pollTimer);
  const selectedName = getSelectedName();
  const query = new URLSearchParams({...pages, search: getElement("search").value.trim(), volume: selectedName});
  let render;
  try {
    const fleet = await fetchDocument(`dashboard/fleet?${query}`, POLL_TIMEOUT_MS);
    render = () => renderFleet(fleet, selectedName);
  } catch (error) {
    render = () => renderFailure(error);
  }
  if (ownNumber !== pollNumber) return;
  pollTimer = setTimeout(pollFleet, POLL_INTERVAL_MS);
  render();
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  getElement("token").value = "";
  pollFleet();
});
getElement("search").addEventListener("input", () => {
  pages.volumes = pages.moves = 0;
  // Each poll summarizes the whole fleet, so keystrokes in quick succession share one.
  ++pollNumber;
  clearTimeout(pollTimer);
  pollTimer = setTimeout(pollFleet, 150);
});
for (const id of Object.keys(pages)) {
  getElement(`${id}-pager`).addEventListener("click", (event) => {
    if (event.target.tagName !== "BUTTON") return;
    pages[id] = Math.max(0, pages[id] + Number(event.target.value));
    pollFleet();
  });
}
window.addEventListener("hashchange", () => {
  pages.shards = 0;
  pollFleet();
});
pollFleet();
