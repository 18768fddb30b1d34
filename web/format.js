export const number = (value) => value?.toLocaleString("en-US") ?? "–";

export function scaled(value, unit = "") {
  const step = Math.min(Math.max(Math.floor(Math.log10(value) / 3), 0), 4);
  return `${Number((value / 1000 ** step).toPrecision(3))} ${["", "k", "M", "G", "T"][step]}${unit}`.trim();
}

export function duration(seconds) {
  if (seconds < 1) return `${Number((seconds * 1000).toPrecision(2))} ms`;
  if (seconds < 120) return `${Number(seconds.toFixed(seconds < 10 ? 1 : 0))} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return seconds < 172800 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86400)} days`;
}

export const ago = (seconds) => `${seconds < 120 ? `${Math.floor(seconds)} s` : duration(seconds)} ago`;
export const time = (unixMs) => new Date(unixMs).toLocaleString("sv");  // local, and written as in ISO 8601
export const words = (name) => name.replaceAll("_", " ");
export const sum = (list, value) => list.reduce((total, each) => total + (value(each) ?? 0), 0);
export const byName = (a, b) => a.name.localeCompare(b.name, "en", { numeric: true });
