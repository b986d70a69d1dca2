-- A wrk script that signs each S3 request with Signature Version 4, so that every put has a new key.
-- Arguments: OPERATION BUCKET ACCESS_KEY SECRET_KEY POOL_FILE OBJECT_SIZE THREAD_COUNT FIRST_INDEX INDEX_COUNT
--
-- Object i has a pseudorandom key, and as its body a slice of the random POOL_FILE. `put` stores the objects from
-- FIRST_INDEX on, `get` reads random ones of the first INDEX_COUNT, and `list` reads a page after a random key.
-- `load` stores, and `verify` reads and compares, exactly the objects from FIRST_INDEX to INDEX_COUNT - 1. Each thread
-- then prints "thread: finished", or else the first wrong answer.

local ffi = require("ffi")
ffi.cdef([[
  int SHA256_Init(void* context);
  int SHA256_Update(void* context, const char* data, size_t size);
  int SHA256_Final(char* digest, void* context);
]])
local context, digest, hex_digits = ffi.new("uint64_t[16]"), ffi.new("char[32]"), ffi.new("char[64]")

-- wrk links OpenSSL, so ffi.C has these functions.
local function compute_sha256(text)
  ffi.C.SHA256_Init(context)
  ffi.C.SHA256_Update(context, text, #text)
  ffi.C.SHA256_Final(digest, context)
  return ffi.string(digest, 32)
end

local function encode_hex(bytes)
  for index = 0, 63 do
    local digit = bit.band(bit.rshift(bytes:byte(bit.rshift(index, 1) + 1), 4 - 4 * bit.band(index, 1)), 15)
    hex_digits[index] = ("0123456789abcdef"):byte(digit + 1)
  end
  return ffi.string(hex_digits, 64)
end

local function create_hmac(key)
  local function pad_key(mask)
    return ((key .. ("\0"):rep(64 - #key)):gsub(".", function(byte) return string.char(bit.bxor(byte:byte(), mask)) end))
  end
  local inner, outer = pad_key(0x36), pad_key(0x5c)
  return function(message) return compute_sha256(outer .. compute_sha256(inner .. message)) end
end

-- Keep these two in step with s3_load.py.
local function format_key(index)
  return ("%08x-%d"):format(index * 40507 % 65536 * 65536 + index * 30011 % 65521, index)
end
local function get_pool_offset(index, limit)
  return index * 4099 % limit
end

local threads = {}
function setup(thread)
  thread:set("thread_index", #threads)
  table.insert(threads, thread)
end

function init(arguments)
  local operation, bucket, access_key, secret_key, pool_file = unpack(arguments)
  local object_size, thread_count = tonumber(arguments[6]), tonumber(arguments[7])
  local index_count = tonumber(arguments[9])
  local pool = assert(io.open(pool_file, "rb")):read("*a")
  local names = "host;x-amz-content-sha256;x-amz-date"
  local expiry_time, timestamp, scope, sign, headers, header_lines = 0

  local function renew_timestamp()
    expiry_time, timestamp = os.time() + 60, os.date("!%Y%m%dT%H%M%SZ")
    scope = timestamp:sub(1, 8) .. "/us-east-1/s3/aws4_request"
    sign = create_hmac("AWS4" .. secret_key)
    for component in scope:gmatch("[^/]+") do sign = create_hmac(sign(component)) end
    headers = ("host:%s\nx-amz-content-sha256:UNSIGNED-PAYLOAD\nx-amz-date:%s\n"):format(wrk.headers.Host, timestamp)
    header_lines = ("%sAuthorization: AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature="):format(
      headers:gsub("\n", "\r\n"), access_key, scope, names)
  end

  local function format_request(method, path, query, body)
    if os.time() >= expiry_time then renew_timestamp() end
    local canonical = method .. "\n" .. path .. "\n" .. query .. "\n" .. headers .. "\n" .. names .. "\nUNSIGNED-PAYLOAD"
    local signature = sign("AWS4-HMAC-SHA256\n" .. timestamp .. "\n" .. scope .. "\n" .. encode_hex(compute_sha256(canonical)))
    return method .. " " .. path .. "?" .. query .. " HTTP/1.1\r\n" .. header_lines .. encode_hex(signature) ..
      "\r\nContent-Length: " .. #body .. "\r\n\r\n" .. body
  end

  math.randomseed(thread_index + os.time())
  next_index = tonumber(arguments[8]) + thread_index
  -- wrk calls request() once on its first thread, only to check the syntax.
  if thread_index == 0 then next_index = next_index - thread_count end
  local function take_index()
    next_index = next_index + thread_count
    return next_index - thread_count
  end
  local function get_body(index)
    local offset = get_pool_offset(index, #pool - object_size)
    return pool:sub(offset + 1, offset + object_size)
  end
  local function format_put(index)
    return format_request("PUT", "/" .. bucket .. "/" .. format_key(index), "", get_body(index))
  end
  -- The connections need a request while the last answers are outstanding. Its answer has no ETag.
  local function limit_indexes(format_visit)
    return function()
      if next_index < index_count then return format_visit(take_index()) end
      return format_request("GET", "/" .. bucket, "location=", "")
    end
  end
  if operation == "load" or operation == "verify" then
    local remaining_count = math.ceil((index_count - tonumber(arguments[8]) - thread_index) / thread_count)
    local function finish_thread(message)
      io.stdout:write("thread: " .. message .. "\n")
      io.stdout:flush()
      wrk.thread:stop()
    end
    function response(status, response_headers, body)
      if status ~= 200 then return finish_thread(("status %d: %q"):format(status, body:gsub("\n", ""))) end
      if not response_headers.ETag then return end
      local index = operation == "verify" and tonumber(response_headers["content-type"])
      if index and body ~= get_body(index) then return finish_thread(("object %d differs"):format(index)) end
      if index == nil then return finish_thread("an answer names no object") end
      remaining_count = remaining_count - 1
      if remaining_count == 0 then finish_thread("finished") end
    end
  end
  create_request = ({
    put = function() return format_put(take_index()) end,
    load = limit_indexes(format_put),
    -- The gateway echoes the parameter, which tells `response` the object.
    verify = limit_indexes(function(index)
      return format_request("GET", "/" .. bucket .. "/" .. format_key(index), ("response-content-type=%d"):format(index), "")
    end),
    get = function()
      return format_request("GET", "/" .. bucket .. "/" .. format_key(math.random(0, index_count - 1)), "", "")
    end,
    list = function()
      return format_request("GET", "/" .. bucket, ("list-type=2&start-after=%08x"):format(math.random(0, 0xf0000000)), "")
    end,
  })[operation]
end

function request()
  return create_request()
end

function done(summary, latency)
  local next_index = math.huge
  for _, thread in ipairs(threads) do next_index = math.min(next_index, thread:get("next_index")) end
  local errors = summary.errors
  print(('{"request_count": %d, "seconds": %f, "received_bytes": %d, "error_count": %d, "next_index": %d, ' ..
    '"mean_us": %f, "p50_us": %d, "p99_us": %d, "p999_us": %d, "max_us": %d}'):format(
    summary.requests, summary.duration / 1e6, summary.bytes,
    errors.connect + errors.read + errors.write + errors.status + errors.timeout, next_index,
    latency.mean, latency:percentile(50), latency:percentile(99), latency:percentile(99.9), latency.max))
end
