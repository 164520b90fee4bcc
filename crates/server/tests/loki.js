// Calls Loki's API on a server of `startCluster`.

export const getHeaders = (url) => ({ authorization: `Bearer ${url.hash.replace("#token=", "")}` });
export const toNanoseconds = (milliseconds) => `${milliseconds}000000`;

/** Returns the response's body, with the HTTP status as `code`. */
export async function callLoki(url, endpoint, parameters, headers = {}) {
  const target = new URL(`/loki/api/v1/${endpoint}?${new URLSearchParams(parameters)}`, url);
  const response = await fetch(target, { headers: { ...getHeaders(url), ...headers } });
  return { code: response.status, ...(await response.json()) };
}

export const listLines = (streams) => streams.flatMap(({ values }) => values.map(([, line]) => line));
