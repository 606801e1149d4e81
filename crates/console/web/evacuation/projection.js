// Converts coordinates to points on a plan, which may be rotated, from the places that have both.

/** @typedef {{latitude: number, longitude: number}} Coordinates */

/**
 * Fits a rotation, a scale and an offset by least squares. The result returns null for coordinates
 * outside the plan, and for all if fewer than two places have different ones.
 * @param {number[][]} references Each is `[x, y, latitude, longitude]`.
 * @param {number} aspectRatio The image's width divided by its height.
 * @returns {(coordinates: Coordinates) => number[] | null}
 */
export function fitProjection(references, aspectRatio) {
  /** @type {(getValue: (reference: number[]) => number) => number} */
  const computeMean = (getValue) =>
    references.reduce((sum, item) => sum + getValue(item), 0) / references.length;
  const [meanX, meanY, meanLatitude, meanLongitude] = [0, 1, 2, 3].map((index) =>
    computeMean((item) => item[index]),
  );
  /** @type {(latitude: number, longitude: number) => number[]} East and south of the mean, in equal units. */
  const toGround = (latitude, longitude) => [
    (longitude - meanLongitude) * Math.cos((meanLatitude * Math.PI) / 180),
    meanLatitude - latitude,
  ];
  let [cosine, sine, norm] = [0, 0, 0];
  for (const [x, y, latitude, longitude] of references) {
    const [[east, south], right, down] = [
      toGround(latitude, longitude),
      (x - meanX) * aspectRatio,
      y - meanY,
    ];
    cosine += east * right + south * down;
    sine += east * down - south * right;
    norm += east * east + south * south;
  }
  return ({ latitude, longitude }) => {
    const [east, south] = toGround(latitude, longitude);
    const point = [
      meanX + (cosine * east - sine * south) / norm / aspectRatio,
      meanY + (sine * east + cosine * south) / norm,
    ];
    return point.every((fraction) => fraction >= 0 && fraction <= 1) ? point : null;
  };
}
