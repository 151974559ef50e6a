#!lua name=record

-- The functions behind record.go, which documents the fields. The first argument
-- is the caller's token, or '' for a call by key. A false result means fenced.

local COUNT_BIAS = '1000000000000'

local function is_fenced(key, token)
  return token ~= '' and server.call('HEXISTS', key, 'h' .. token) == 0
end

-- The first argument is a generation. A false result means that it is stale. The
-- optional second one is a payload to write, or '' to increment the count. The
-- result precedes that write.
server.register_function('acquire', function(keys, args)
  local key, generation, write = keys[1], args[1], args[2]
  local fields = server.call('HMGET', key, 't', 'g', 'p')
  if fields[2] and tonumber(fields[2]) > tonumber(generation) then return false end
  local previous, payload = fields[1] or '0', fields[3]
  local token = tostring(previous + 1)
  local count = server.call('HGET', key, 'c' .. previous) or COUNT_BIAS
  server.call('HDEL', key, 'h' .. previous, 'c' .. previous)
  local next_count = write == '' and string.format('%d', count + 1) or count
  if not payload or write and write ~= '' then
    server.call('HSET', key, 't', token, 'g', generation, 'h' .. token, '', 'c' .. token, next_count, 'p', write or '')
  else
    server.call('HSET', key, 't', token, 'g', generation, 'h' .. token, '', 'c' .. token, next_count)
  end
  return {count, payload or '', token}
end)

server.register_function('update', function(keys, args)
  if is_fenced(keys[1], args[1]) then return false end
  server.call('HSET', keys[1], 'p', args[2])
  return 1
end)

server.register_function('increment', function(keys, args)
  local key, token = keys[1], args[1]
  if is_fenced(key, token) then return false end
  if token == '' then
    token = server.call('HGET', key, 't') or '0'
    server.call('HSETNX', key, 'c' .. token, COUNT_BIAS)
  end
  return server.call('HINCRBY', key, 'c' .. token, '1')
end)

-- The further arguments are the lock's value, which begins with its expiry, and the time.
server.register_function('lock', function(keys, args)
  if is_fenced(keys[1], args[1]) then return false end
  local current = server.call('HGET', keys[1], 'l')
  if current and current > args[3] then return 0 end
  server.call('HSET', keys[1], 'l', args[2])
  return 1
end)

server.register_function('unlock', function(keys, args)
  if is_fenced(keys[1], args[1]) then return false end
  if server.call('HGET', keys[1], 'l') ~= args[2] then return 0 end
  return server.call('HDEL', keys[1], 'l')
end)

server.register_function('delete', function(keys, args)
  local key, token = keys[1], args[1]
  if is_fenced(key, token) then return false end
  server.call('HDEL', key, 'p', 'l', 'h' .. token, 'c' .. token)
  return server.call('HINCRBY', key, 't', '1')
end)
