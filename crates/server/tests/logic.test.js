// The page's functions that need no browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { replaceFlags } from "../ui/notices.js";
import { formatPattern, parseSteps, suggestPattern } from "../ui/pattern-text.js";
import { findRise } from "../ui/rise.js";

test("the builder loads a pattern only if it writes the same one", () => {
  for (const pattern of [
    "({a} times 2 within 2s) then {b}",
    '{a} > {b "}"} span_duration>1s >> {c} after 1s and not {d} then {e} or {f}',
  ]) {
    assert.equal(formatPattern(parseSteps(pattern)), pattern);
  }
  for (const pattern of [
    "{a} and ({b} or {c})",
    "{a} then ({b} then {c} within 1s)",
    "{a} and duration>1s",
  ]) {
    assert.equal(parseSteps(pattern), undefined);
  }
});

test("a pattern without braces gets them, and a filter does not", () => {
  for (const [text, expected] of [
    ["(a b times 2 within 2s) then (c or d)", "({a b} times 2 within 2s) then {(c or d)}"],
    ["service:a > service:b span_duration>1s", "{service:a} > {service:b} span_duration>1s"],
    ['"now and then again" status > 500', undefined],
    ["retry after 3 attempts", undefined],
    ["{a} then {b}", undefined],
  ]) {
    assert.equal(suggestPattern(text), expected);
  }
});

test("a message names controls, and keeps the query that it quotes", () => {
  assert.equal(
    replaceFlags("set --since, not --force\n  a --since"),
    "set “since”, not --force\n  a --since",
  );
});

test("a step and a burst are rises, and a fall or a constant rate is none", () => {
  let state = 1;
  const drawUniform = () => {
    state = (state * 48_271) % 2_147_483_647;
    return state / 2_147_483_647;
  };
  const drawPoisson = (mean) => {
    let count = 0;
    for (let product = drawUniform(); product > Math.exp(-mean); product *= drawUniform()) count++;
    return count;
  };
  const findIndex = (getMean) =>
    findRise(Array.from({ length: 150 }, (_, index) => drawPoisson(getMean(index))))?.index;
  assert.equal(
    findIndex((index) => (index < 90 ? 2 : 40)),
    90,
  );
  assert.equal(
    findIndex((index) => (index >= 30 && index < 33 ? 60 : 1)),
    30,
  );
  assert.equal(
    findIndex((index) => (index < 90 ? 40 : 2)),
    undefined,
  );
  const constantRates = Array.from({ length: 300 }, (_, index) => [0.1, 1, 10][index % 3]);
  assert.ok(constantRates.filter((rate) => findIndex(() => rate) !== undefined).length < 3);
});
