// The server's messages, which name the CLI's flags, in terms of the page's controls.

import { createElement } from "./dom.js";

/** @type {[RegExp, string][]} */
const REPLACEMENTS = [
  [/; (lower --sample|choose another with --baseline|--possible lists them)/g, ""],
  [/remove the braces, or use `insitu traces`/g, "remove the braces, or start the query with a {step}"],
  [/`--(margin|lookback) all`/g, "“all” as the $1 in Options"],
  [/`--since all`/g, "“Whole retention”"],
  [/`--until`/g, "“until”"],
  [/--settle\b/g, "the settle time in Options"],
  [/--(margin|lookback|nodes|extract|key|link|no-link|certain|clock-skew)\b/g, "“$1” (in Options)"],
  [/--value\b/g, "“percentiles of”"],
  [/--share\b/g, "“share of”"],
  [/--offset\b/g, "“earlier by”"],
  [/--(since|until|by)\b/g, "“$1”"],
  [/--(limit|timeout|step|top|sort)\b/g, "the $1"],
];

/** @param {string} message Lines after the first quote the query, and stay as they are. */
export function replaceFlags(message) {
  return message.replace(/^.*/, (line) =>
    REPLACEMENTS.reduce((text, [flag, control]) => text.replace(flag, control), line),
  );
}

/** @param {string} message */
export function createNotice(message) {
  return createElement("div", "notice", replaceFlags(message));
}
