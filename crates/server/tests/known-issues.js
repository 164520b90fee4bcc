// Runs the tests of open bugs as expected failures.

import assert from "node:assert/strict";
import { test as runTest } from "node:test";

/** Like `test` of node:test, but an assertion of `body` must fail if `title` is that of a known issue. */
export const test = (title, body) =>
  runTest(title, /^known issue/.test(title) ? () => assert.rejects(body, assert.AssertionError) : body);
