// Polls the cluster view and renders it. Its strings enter the document only as text nodes.

import { drawPlot, formatNumber, historyMs } from "./plot.js";
import { computeRates } from "./rates.js";

// Nodes report once per second, so each poll sees a newer report of every live node.
const pollIntervalMs = 2000;
const fetchTimeoutMs = 15000;
// A view that has missed two polls says nothing about the present.
const maxViewAgeMs = 2 * pollIntervalMs + 1000;
const maxNamedShardCount = 8;
const severities = ["error", "warning", "ok"];

const getElement = (id) => document.getElementById(id);

function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

// Gives parent the content of children, but keeps the nodes that are unchanged, and so any selection in them.
function updateChildren(parent, children) {
  for (const [index, child] of children.entries()) {
    const existing = parent.childNodes[index];
    if (!existing) {
      parent.append(child);
    } else if (existing.tagName && existing.tagName === child.tagName) {
      existing.className = child.className;
      updateChildren(existing, [...child.childNodes]);
    } else if (!existing.isEqualNode(child)) {
      existing.replaceWith(child);
    }
  }
  [...parent.childNodes].slice(children.length).forEach((surplus) => surplus.remove());
}

const updateText = (id, text) => updateChildren(getElement(id), [new Text(text)]);

// Each column is [title, className, getText].
function renderTable(id, columns, rows, emptyText) {
  const header = createElement("tr", "", ...columns.map(([title, className]) => createElement("th", className, title)));
  const createRow = (row) => createElement("tr", row.severity ?? "", ...columns.map(([, className, getText]) => createElement("td", className, getText(row))));
  const content = rows?.length ? createElement("table", "", header, ...rows.map(createRow)) : createElement("p", "empty", emptyText);
  updateChildren(getElement(id), [content]);
}

function renderGrid(id, rows, getTitle) {
  getElement(id).replaceChildren(...rows.map((row) => Object.assign(createElement("span", row.severity), { title: getTitle(row) })));
}

const sortBySeverity = (rows) => rows.toSorted((a, b) => severities.indexOf(a.severity) - severities.indexOf(b.severity));

function classifyNode(node) {
  if (node.isIncompatible) {
    return { severity: "error", condition: "incompatible" };
  }
  if (!node.isLive) {
    return { severity: "error", condition: node.state === "active" ? "down" : `down, ${node.state}` };
  }
  if (node.diskState && node.state === "active") {
    return { severity: "warning", condition: node.diskState };
  }
  if (node.slowCause && node.state === "active") {
    return { severity: "warning", condition: `slow ${node.slowCause}` };
  }
  return node.state === "active" ? { severity: "ok", condition: "live" } : { severity: "warning", condition: node.state };
}

function classifyGroup(group) {
  if (group.leaderNodeId === 0) {
    return { severity: "error", condition: "no leader" };
  }
  return group.isReady ? { severity: "ok", condition: "serving" } : { severity: "warning", condition: "degraded" };
}

function renderHealth(text, severity) {
  Object.assign(getElement("health"), { textContent: text, className: `badge ${severity}` });
  document.title = `PrimaKV: ${text}`;
}

function listRefusedLoad(ratesByGroup) {
  const groups = [...ratesByGroup.keys()].filter((group) => ratesByGroup[group]?.refusals > 0);
  if (groups.length === 0) {
    return [];
  }
  const rate = groups.reduce((sum, group) => sum + ratesByGroup[group].refusals, 0);
  const names = groups.map((group) => (group ? `shard ${group}` : "the metadata group"));
  return [{
    description: `${names.length > maxNamedShardCount ? `${names.length} groups` : names.join(", ")}: refusing ${formatNumber(rate)} requests per second as overload`,
    action: "reduce the load or add nodes; if only a few shards are affected, look for contended keys",
  }];
}

function renderSummary({ clusterId, clusterVersion, upgradeStep, nodes, groups }, problems) {
  if (groups.some((group) => group.leaderNodeId === 0)) {
    renderHealth("unavailable", "error");
  } else if (problems.length > 0) {
    renderHealth("degraded", "warning");
  } else {
    renderHealth("healthy", "ok");
  }
  const shards = groups.slice(1);
  updateText("summary", [
    `${nodes.filter((node) => node.isLive).length} of ${nodes.length} nodes live`,
    `${shards.filter((shard) => shard.leaderNodeId !== 0).length} of ${shards.length} shards serving`,
    `version ${clusterVersion}`,
    `cluster ${clusterId}`,
  ].join(" · "));
  getElement("upgrade-section").hidden = !upgradeStep;
  updateText("upgrade", `Next step: ${upgradeStep}`);
  getElement("problems-section").hidden = problems.length === 0;
  updateChildren(getElement("problems"), problems.map((problem) =>
    createElement("div", "problem", problem.description, createElement("div", "action", `Action: ${problem.action}`))));
}

function renderNodes(view) {
  const nodes = view.nodes.map((node) => ({ ...node, ...classifyNode(node) }));
  renderGrid("node-grid", nodes, (node) => `node ${node.id} at ${node.address}: ${node.condition}`);
  renderTable("nodes", [
    ["Node", "", (node) => node.id],
    ["Address", "", (node) => node.address],
    ["Zone", "", (node) => node.zone || "–"],
    ["State", "", (node) => node.condition],
    ["Replicas", "number", (node) => node.replicaCount],
    ["Leaders", "number", (node) => node.leaderCount],
    ["Free disk", "number", (node) => node.freeDisk],
    ["Metadata", "", (node) => (node.holdsMetadata ? "yes" : "")],
    ["Versions", "", (node) => node.versions || "–"],
    ["Release", "", (node) => node.release || "–"],
  ], sortBySeverity(nodes));
}

function renderShards(view, ratesByGroup) {
  const groups = view.groups.map((group) => ({ ...group, ...classifyGroup(group), rates: ratesByGroup[group.group] }));
  renderGrid("shard-grid", groups.slice(1), (shard) => `shard ${shard.group}: ${shard.condition}`);
  renderTable("shards", [
    ["Shard", "", (group) => group.group || "metadata"],
    ["State", "", (group) => group.condition],
    ["Leader", "", (group) => (group.leaderNodeId ? `node ${group.leaderNodeId}` : "–")],
    ["Replicas", "list", (group) => group.nodeIds.join(", ")],
    ["Commits/s", "number", (group) => formatNumber(group.rates?.commits)],
    ["Reads/s", "number", (group) => formatNumber(group.rates?.reads)],
    ["Locks", "number", (group) => formatNumber(group.lockCount)],
  ], sortBySeverity(groups));
}

function renderKeys(view) {
  renderTable("locks", [
    ["Key", "code", (lock) => lock.key],
    ["Shard", "number", (lock) => lock.shard],
    ["Age", "number", (lock) => `${formatNumber(lock.ageMs / 1000)} s`],
    ["Waiters", "number", (lock) => lock.waiterCount],
    ["Transaction", "code", (lock) => lock.txnId || "see `primakv locks`"],
  ], view.oldestLocks, "No lock is older than 100 ms.");
  renderTable("keys", [
    ["Key", "code", (entry) => entry.key],
    ["Shard", "number", (entry) => entry.shard],
    ["Count", "number", (entry) => formatNumber(entry.count)],
  ], view.contendedKeys, "No recent conflicts or waits.");
}

function renderPlots(samples) {
  drawPlot(getElement("rate-plot"), samples, [
    { name: "commits", className: "accent" }, { name: "conflicts", className: "warning" }, { name: "aborts", className: "error" },
  ]);
  drawPlot(getElement("latency-plot"), samples, [{ name: "p50", className: "accent" }, { name: "p99", className: "warning" }]);
}

// Renders the age of the displayed view, and withdraws its verdict if it is too old or the last poll failed.
function renderAge() {
  const ageMs = Date.now() - viewTime;
  updateText("age", previousView ? `updated ${Math.floor(ageMs / 1000)} s ago` : "");
  const reason = pollError?.message ?? (ageMs > maxViewAgeMs ? "it does not answer" : null);
  getElement("error").hidden = reason === null;
  document.querySelector("main").classList.toggle("stale", reason !== null);
  if (reason !== null) {
    updateText("error", `Cannot get the cluster's status from this node: ${reason}`);
    updateText("summary", "");
    renderHealth("unknown", "error");
  }
}

async function fetchView() {
  const response = await fetch("status/cluster.json", { signal: AbortSignal.timeout(fetchTimeoutMs) });
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response.json();
}

let previousView = null;
let viewTime = Date.now();
let pollError = null;
let samples = [];

async function refreshPage() {
  const startTime = Date.now();
  let total = {};
  try {
    const view = await fetchView();
    const rates = computeRates(previousView, view);
    [previousView, viewTime, pollError, total] = [view, Date.now(), null, rates.total];
    renderSummary(view, [...(view.problems ?? []), ...listRefusedLoad(rates.byGroup)]);
    renderNodes(view);
    renderShards(view, rates.byGroup);
    renderKeys(view);
  } catch (error) {
    pollError = error;
  }
  renderAge();
  const time = Date.now();
  samples = [...samples.filter((sample) => time - sample.time < historyMs), { time, ...total }];
  renderPlots(samples);
  setTimeout(refreshPage, startTime + pollIntervalMs - time);
}

setInterval(renderAge, 250);
refreshPage();
