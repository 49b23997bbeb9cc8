// Converts between the API's values and text. NaN is a measurement that is missing, and shows as a dash.

export const missingText = '–';

const wholeFormat = new Intl.NumberFormat('en-US', {maximumFractionDigits: 0});
const shortFormat = new Intl.NumberFormat('en-US', {notation: 'compact', maximumSignificantDigits: 3});
const clockFormat = new Intl.DateTimeFormat('en-GB', {timeStyle: 'medium'});
const dateTimeFormat = new Intl.DateTimeFormat('en-GB', {
  day: 'numeric', month: 'short', year: 'numeric', hour: '2-digit', minute: '2-digit', second: '2-digit', fractionalSecondDigits: 3, timeZoneName: 'short',
});

/** @type {[number, string][]} */
const durationUnits = [[86_400, 'd'], [3600, 'h'], [60, 'min'], [1, 's'], [1e-3, 'ms'], [1e-6, 'µs']];

/** @param {string | undefined} duration */
export const parseSeconds = (duration) => parseFloat(duration ?? '');

/** @param {number} count */
export const formatCount = (count) => (Number.isNaN(count) ? missingText : wholeFormat.format(count));

/** @param {number} rate */
export const formatRate = (rate) => (Number.isNaN(rate) ? missingText : shortFormat.format(rate));

/** @param {number} bytes */
export const formatBytes = (bytes) => (Number.isNaN(bytes) ? missingText : `${(bytes / 2 ** 30).toFixed(1)} GiB`);

/**
 * Rounds down, so that only a fraction of 1 shows as 100%.
 * @param {number} fraction
 */
export const formatPercent = (fraction) => (Number.isNaN(fraction) ? missingText : `${Math.floor(fraction * 10_000) / 100}%`);

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (Number.isNaN(seconds)) return missingText;
  const unit = durationUnits.find(([unitSeconds]) => seconds >= unitSeconds);
  return unit ? `${Number((seconds / unit[0]).toPrecision(3))} ${unit[1]}` : '0';
}

/** @param {number} timeMs */
export const formatClock = (timeMs) => clockFormat.format(timeMs);

/** @param {string} nanoseconds */
export const formatDateTime = (nanoseconds) => dateTimeFormat.format(Number(nanoseconds.slice(0, -6)));

/**
 * Replaces the Unix nanoseconds that follow a space in a node's message. Keys follow a quote.
 * @param {string} message
 */
export const replaceTimestamps = (message) => message.replaceAll(/(?<= )[12]\d{18}\b/g, formatDateTime);

/**
 * Returns RFC 3339 with all nine digits, so that the text can be entered as the time of a read.
 * @param {string} nanoseconds
 */
export function formatTimestamp(nanoseconds) {
  const digits = nanoseconds.padStart(10, '0');
  return `${new Date(Number(digits.slice(0, -9)) * 1000).toISOString().slice(0, 19)}.${digits.slice(-9)}Z`;
}

/** @param {string} text */
const encodeText = (text) => btoa(Array.from(new TextEncoder().encode(text), (byte) => String.fromCharCode(byte)).join(''));

/**
 * Returns a key or value as text, or undefined if it is not UTF-8 or has invisible characters other than line breaks and tabs.
 * @param {string} base64
 */
export function decodeText(base64) {
  try {
    const text = new TextDecoder('utf-8', {fatal: true, ignoreBOM: true}).decode(Uint8Array.from(atob(base64), (byte) => byte.charCodeAt(0)));
    return /(?![\t\n\r])[\p{Cc}\p{Bidi_Control}]/u.test(text) ? undefined : text;
  } catch {
    return undefined;
  }
}

/**
 * Returns the whole key, because two keys may differ only at their ends.
 * @param {string} base64
 */
export const formatKey = (base64) => decodeText(base64) ?? `base64:${base64}`;

/**
 * Returns the base64 of a key that formatKey has written, or that a user has typed.
 * @param {string} text
 */
export function parseKey(text) {
  const base64 = /^base64:((?:[A-Za-z0-9+/]{4})*(?:[A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?)$/.exec(text)?.[1];
  return base64 && decodeText(base64) === undefined ? base64 : encodeText(text);
}
