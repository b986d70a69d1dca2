// Exercises a bucket with the AWS SDK for JavaScript at its default settings.
// Usage: node exercise.js ENDPOINT BUCKET KEYS_AS_JSON
import * as s3 from "@aws-sdk/client-s3";
import { Upload } from "@aws-sdk/lib-storage";
import { getSignedUrl } from "@aws-sdk/s3-request-presigner";
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { Readable } from "node:stream";
import { setTimeout } from "node:timers/promises";

const [endpoint, Bucket, keysText] = process.argv.slice(2);
const keys = JSON.parse(keysText);
const client = new s3.S3Client({ endpoint, forcePathStyle: true });
const send = (name, input) => client.send(new s3[`${name}Command`]({ Bucket, ...input }));

// The SDK compares the body with the checksum that the response carries.
async function expectContent(Key, expected) {
  const object = await send("GetObject", { Key });
  assert.ok(Buffer.from(await object.Body.transformToByteArray()).equals(Buffer.from(expected)), Key);
  return object;
}

for (const Key of keys) {
  await send("PutObject", { Key, Body: Key });
  assert.ok((await expectContent(Key, Key)).ChecksumCRC32);
}
const listed = [];
for await (const page of s3.paginateListObjectsV2({ client, pageSize: 3 }, { Bucket })) {
  listed.push(...page.Contents.map((entry) => entry.Key));
}
assert.deepEqual(listed.sort(), [...keys].sort());

// A stream is sent as aws-chunked with a trailing checksum. The SDK cannot resend one, so this loop does.
const data = randomBytes(11 << 20);
for (const ChecksumAlgorithm of ["CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"]) {
  const pieces = [data.subarray(0, 1 << 20), data.subarray(1 << 20, 2 << 20)];
  const input = { Key: "stream", ContentLength: 2 << 20, ChecksumAlgorithm };
  for (let attempt = 1; ; ++attempt) {
    try {
      await send("PutObject", { ...input, Body: Readable.from(pieces) });
      break;
    } catch (error) {
      if (error.name !== "SlowDown" || attempt === 3) throw error;
      await setTimeout(1000); // The response's Retry-After.
    }
  }
  assert.ok((await expectContent("stream", Buffer.concat(pieces)))[`Checksum${ChecksumAlgorithm}`]);
}

for (const checksum of [{}, { ChecksumAlgorithm: "CRC32C", ChecksumType: "FULL_OBJECT" }]) {
  await new Upload({ client, params: { Bucket, Key: "multipart", Body: data, ...checksum } }).done();
  await expectContent("multipart", data);
}

await assert.rejects(send("PutObject", { Key: "stream", Body: "x", IfNoneMatch: "*" }), { name: "PreconditionFailed" });
const url = await getSignedUrl(client, new s3.PutObjectCommand({ Bucket, Key: "presigned", Metadata: { a: "b c" } }));
let response;
do response = await fetch(url, { method: "PUT", body: "content" });
while (response.status === 503);
assert.equal(response.status, 200, await response.text());
assert.deepEqual((await expectContent("presigned", "content")).Metadata, { a: "b c" });

const Objects = [...keys, "stream", "multipart", "presigned"].map((Key) => ({ Key }));
assert.equal((await send("DeleteObjects", { Delete: { Objects } })).Deleted.length, Objects.length);
