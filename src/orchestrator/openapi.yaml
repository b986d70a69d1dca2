openapi: 3.1.0
info:
  title: fhv
  version: "1"
  description: >-
    Volumes, tenants, nodes and raw verbs of an fhv cluster. Any orchestrator serves it. Documents may gain keys.
    A request body has at most 4 KiB, or 128 KiB for export rules and credentials. An unknown key in it, or an unknown
    query parameter of a change, is refused. A tenant's token may call the operations with the tag `tenant`, for the
    resources of that tenant.
servers: [{url: /api/v1}]
security: [{token: []}]
paths:
  /openapi.yaml:
    get:
      operationId: getDescription
      tags: [tenant]
      security: []
      responses:
        "200": {description: This document., content: {application/yaml: {}}}
  /scan:
    get:
      operationId: scanVolumes
      summary: Asks every node for its volumes.
      responses:
        "200": {$ref: "#/components/responses/Volumes"}
        default: {$ref: "#/components/responses/Error"}
  /status:
    get:
      operationId: getStatus
      responses:
        "200":
          description: The fleet's totals, with up to 100 elements in each list of volumes.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /moves:
    get:
      operationId: listMoves
      responses:
        "200":
          description: The moves in progress, most bytes left first.
          content:
            application/json:
              schema:
                type: object
                required: [moves]
                properties:
                  moves: {type: array, items: {$ref: "#/components/schemas/Move"}}
        default: {$ref: "#/components/responses/Error"}
  /audit:
    get:
      operationId: readAuditLog
      summary: Lists the latest changes that were requested through the command line or this API, oldest first.
      parameters:
        - {name: name, in: query, schema: {type: string}, description: Only the events that mention this name.}
        - {name: start_unix_ms, in: query, schema: {type: integer, minimum: 0}}
        - {name: end_unix_ms, in: query, schema: {type: integer, minimum: 0}, description: Exclusive.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100000, default: 100}}
      responses:
        "200":
          description: An event is missing only if all nodes that store it are unreachable.
          content:
            application/json:
              schema:
                type: object
                required: [events, unreachable, truncated]
                properties:
                  events: {type: array, items: {$ref: "#/components/schemas/AuditEvent"}}
                  truncated: {type: boolean, description: The limit has excluded earlier events.}
                  unreachable: {$ref: "#/components/schemas/Names"}
        default: {$ref: "#/components/responses/Error"}
  /nodes:
    get:
      operationId: listNodes
      responses:
        "200": {$ref: "#/components/responses/Nodes"}
        default: {$ref: "#/components/responses/Error"}
  /volumes:
    get:
      operationId: listVolumes
      tags: [tenant]
      summary: Scans the fleet for all volumes, or for those of one tenant.
      parameters: [{name: tenant, in: query, schema: {type: string}}]
      responses:
        "200": {$ref: "#/components/responses/Volumes"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createVolume
      tags: [tenant]
      parameters: [{$ref: "#/components/parameters/idempotency_key"}]
      summary: Creates a volume, and answers once it serves. A name in use gets 409 `exists`.
      description: A clone is answered once it has two complete copies. It continues if the caller disconnects.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              anyOf: [{required: [kind]}, {required: [from_snapshot]}]
              additionalProperties: false
              properties:
                name: {type: string}
                kind: {$ref: "#/components/schemas/Kind"}
                size: {$ref: "#/components/schemas/Size", description: Required for a disk; otherwise a quota.}
                shard_size: {$ref: "#/components/schemas/Size", description: 0 keeps the volume whole.}
                from_snapshot:
                  description: NAME@SNAPSHOT. The volume is a clone, with the kind and by default the size of that.
                  type: string
                tenant: {type: string}
                owner: {type: string}
                mirror: {type: string}
                shard_nodes:
                  description: Shard i takes element i modulo the length.
                  type: array
                  items: {type: object, properties: {owner: {type: string}, mirror: {type: string}}}
      responses:
        "201": {$ref: "#/components/responses/Volume"}
        default: {$ref: "#/components/responses/Error"}
  /volumes/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: getVolume
      tags: [tenant]
      responses:
        "200": {$ref: "#/components/responses/Volume"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: updateVolume
      tags: [tenant]
      summary: Changes the size, limits or tenant. A disk cannot shrink, and a limit of 0 is unlimited.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                size: {$ref: "#/components/schemas/Size"}
                shard_size: {$ref: "#/components/schemas/Size", description: Only with `size`; for a whole volume.}
                iops_limit: {type: integer, minimum: 0}
                bandwidth_limit: {$ref: "#/components/schemas/Size"}
                tenant: {type: string, description: A bucket can get only its first one. Credentials stay valid.}
      responses:
        "200": {$ref: "#/components/responses/Record"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteVolume
      tags: [tenant]
      summary: Deletes a volume and its data. Without `force`, an open client or a snapshot gets 409 `busy`.
      parameters:
        - {name: force, in: query, schema: {type: boolean}}
        - name: ignore_compliance_locks
          in: query
          description: Like `force`, and also deletes a bucket with versions that are locked in compliance mode.
          schema: {type: boolean}
      responses:
        "200": {$ref: "#/components/responses/Deleted"}
        default: {$ref: "#/components/responses/Error"}
  /volumes/{name}/history:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: getHistory
      parameters: [{name: shard, in: query, schema: {type: integer, minimum: 0}}]
      responses:
        "200":
          description: The last 32 generations, oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [name, history]
                properties:
                  name: {type: string}
                  shard: {type: integer}
                  history: {type: array, items: {$ref: "#/components/schemas/HistoryEntry"}}
        default: {$ref: "#/components/responses/Error"}
  /volumes/{name}/snapshots:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: listSnapshots
      tags: [tenant]
      responses:
        "200":
          description: The snapshots, oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [volume, snapshots, restore]
                properties:
                  volume: {type: string}
                  snapshots: {type: array, items: {$ref: "#/components/schemas/Snapshot"}}
                  restore:
                    description: The restore in progress. The volume serves again once this is null.
                    type: [object, "null"]
                    required: [snapshot, blocked_by]
                    properties:
                      snapshot: {type: string}
                      blocked_by: {type: [string, "null"], description: Why it makes no progress.}
                  restore_refusal:
                    description: Present if the latest restore changed nothing, because of a bucket's object lock.
                    type: string
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createSnapshot
      tags: [tenant]
      parameters: [{$ref: "#/components/parameters/idempotency_key"}]
      summary: Takes a snapshot of a disk or a file tree, and answers once it is ready. A name in use gets 409 `exists`.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [name], additionalProperties: false, properties: {name: {type: string}}}
      responses:
        "201":
          description: The snapshot.
          content: {application/json: {schema: {$ref: "#/components/schemas/Snapshot"}}}
        default: {$ref: "#/components/responses/Error"}
  /volumes/{name}/snapshots/{snapshot}:
    parameters: [{$ref: "#/components/parameters/name"}, {$ref: "#/components/parameters/snapshot"}]
    delete:
      operationId: deleteSnapshot
      tags: [tenant]
      summary: Deletes a snapshot. While a client has it open, this gets 409 `busy` without `force`.
      parameters: [{name: force, in: query, schema: {type: boolean}}]
      responses:
        "200": {$ref: "#/components/responses/Deleted"}
        default: {$ref: "#/components/responses/Error"}
  /volumes/{name}/snapshots/{snapshot}/restore:
    parameters: [{$ref: "#/components/parameters/name"}, {$ref: "#/components/parameters/snapshot"}]
    post:
      operationId: restoreSnapshot
      tags: [tenant]
      summary: Starts to replace the volume's content. While a client has the volume open, this gets 409 `busy`.
      responses:
        "202":
          description: The restore has begun. It has ended when `restore` in the list of snapshots is null.
          content:
            application/json:
              schema: {type: object, required: [restoring], properties: {restoring: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /volumes/{name}/attachment/reset:
    parameters: [{$ref: "#/components/parameters/name"}]
    post:
      operationId: resetAttachment
      tags: [tenant]
      summary: Declares that every NBD client of the disk has stopped. Its open connections can no longer write.
      responses:
        "200":
          description: No disconnected client prevents a restore, a deletion, or the reuse of a deleted disk's name.
          content:
            application/json:
              schema: {type: object, required: [reset], properties: {reset: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /volumes/{name}/verbs/{verb}:
    parameters:
      - {$ref: "#/components/parameters/name"}
      - {name: verb, in: path, required: true, schema: {enum: [seed, detach, attach, handoff, abort, failover]}}
    post:
      operationId: sendVerb
      summary: Sends one verb to one node, once.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [node, generation]
              additionalProperties: false
              properties:
                node: {type: string}
                generation: {type: integer, minimum: 0}
                to: {type: string}
                from: {type: string}
                move_id: {type: string}
                shard: {type: integer, minimum: 0}
      responses:
        "200": {$ref: "#/components/responses/Record"}
        default: {$ref: "#/components/responses/Error"}
  /volumes/{name}/attachment:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: getAttachment
      tags: [tenant]
      summary: Shows which holders may write a disk.
      responses:
        "200": {$ref: "#/components/responses/Attachment"}
        default: {$ref: "#/components/responses/Error"}
  /volumes/{name}/attachment/take:
    parameters: [{$ref: "#/components/parameters/name"}]
    post:
      operationId: takeAttachment
      tags: [tenant]
      summary: Gives the disk to a holder, and fences every other writer.
      requestBody: {$ref: "#/components/requestBodies/Holder"}
      responses:
        "200": {$ref: "#/components/responses/Attachment"}
        default: {$ref: "#/components/responses/Error"}
  /volumes/{name}/attachment/share:
    parameters: [{$ref: "#/components/parameters/name"}]
    post:
      operationId: shareAttachment
      tags: [tenant]
      summary: Admits a second holder, for a live migration.
      requestBody: {$ref: "#/components/requestBodies/Holder"}
      responses:
        "200": {$ref: "#/components/responses/Attachment"}
        default: {$ref: "#/components/responses/Error"}
  /volumes/{name}/attachment/release:
    parameters: [{$ref: "#/components/parameters/name"}]
    post:
      operationId: releaseAttachment
      tags: [tenant]
      summary: Fences the holders, and makes the disk shared.
      responses:
        "200": {$ref: "#/components/responses/Attachment"}
        default: {$ref: "#/components/responses/Error"}
  /volumes/{name}/export:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: getExport
      tags: [tenant]
      summary: Shows which NFS clients may use a file tree.
      responses:
        "200": {$ref: "#/components/responses/Export"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setExport
      tags: [tenant]
      summary: Replaces the rules. An empty list admits no client.
      requestBody: {$ref: "#/components/requestBodies/Export"}
      responses:
        "200": {$ref: "#/components/responses/Export"}
        default: {$ref: "#/components/responses/Error"}
  /volumes/{name}/keys:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: listBucketKeys
      tags: [tenant]
      summary: Lists the S3 keys, without their secrets.
      responses:
        "200": {$ref: "#/components/responses/Keys"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createBucketKey
      tags: [tenant]
      summary: Creates an S3 key for this bucket alone.
      parameters: [{$ref: "#/components/parameters/idempotency_key"}]
      requestBody: {$ref: "#/components/requestBodies/Key"}
      responses:
        "201": {$ref: "#/components/responses/NewKey"}
        default: {$ref: "#/components/responses/Error"}
  /volumes/{name}/keys/{access_key}:
    parameters: [{$ref: "#/components/parameters/name"}, {$ref: "#/components/parameters/access_key"}]
    delete:
      operationId: revokeBucketKey
      tags: [tenant]
      summary: Revokes the key on all gateways. Repeat it after a failure.
      responses:
        "200": {$ref: "#/components/responses/RevokedKey"}
        default: {$ref: "#/components/responses/Error"}
  /tenants:
    get:
      operationId: listTenants
      summary: Scans the fleet for every tenant's space and usage.
      responses:
        "200": {$ref: "#/components/responses/Tenants"}
        default: {$ref: "#/components/responses/Error"}
  /tenants/{tenant}:
    parameters: [{$ref: "#/components/parameters/tenant"}]
    get:
      operationId: getTenant
      tags: [tenant]
      summary: The same for one tenant.
      responses:
        "200": {$ref: "#/components/responses/Tenant"}
        default: {$ref: "#/components/responses/Error"}
  /tenants/{tenant}/usage:
    parameters: [{$ref: "#/components/parameters/tenant"}]
    get:
      operationId: getUsage
      tags: [tenant]
      summary: The same document, for billing.
      responses:
        "200": {$ref: "#/components/responses/Tenant"}
        default: {$ref: "#/components/responses/Error"}
  /tenants/{tenant}/suspend:
    parameters: [{$ref: "#/components/parameters/tenant"}]
    post:
      operationId: suspendTenant
      summary: Refuses the tenant's I/O and changes. Repeat it after a failure.
      responses:
        "200": {$ref: "#/components/responses/Suspension"}
        default: {$ref: "#/components/responses/Error"}
  /tenants/{tenant}/resume:
    parameters: [{$ref: "#/components/parameters/tenant"}]
    post:
      operationId: resumeTenant
      summary: Ends the suspension. Repeat it after a failure.
      responses:
        "200": {$ref: "#/components/responses/Suspension"}
        default: {$ref: "#/components/responses/Error"}
  /tenants/{tenant}/keys:
    parameters: [{$ref: "#/components/parameters/tenant"}]
    get:
      operationId: listTenantKeys
      tags: [tenant]
      summary: Lists the S3 keys, without their secrets.
      responses:
        "200": {$ref: "#/components/responses/Keys"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createTenantKey
      tags: [tenant]
      summary: Creates an S3 key for the tenant's buckets, which can also create them.
      parameters: [{$ref: "#/components/parameters/idempotency_key"}]
      requestBody: {$ref: "#/components/requestBodies/Key"}
      responses:
        "201": {$ref: "#/components/responses/NewKey"}
        default: {$ref: "#/components/responses/Error"}
  /tenants/{tenant}/keys/{access_key}:
    parameters: [{$ref: "#/components/parameters/tenant"}, {$ref: "#/components/parameters/access_key"}]
    delete:
      operationId: revokeTenantKey
      tags: [tenant]
      summary: Revokes the key on all gateways. Repeat it after a failure.
      responses:
        "200": {$ref: "#/components/responses/RevokedKey"}
        default: {$ref: "#/components/responses/Error"}
  /tenants/{tenant}/quota:
    parameters: [{$ref: "#/components/parameters/tenant"}]
    get:
      operationId: getQuota
      tags: [tenant]
      summary: Shows the tenant's quota and what counts towards it.
      responses:
        "200": {$ref: "#/components/responses/Quota"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setQuota
      summary: Sets the tenant's quota.
      requestBody: {$ref: "#/components/requestBodies/Quota"}
      responses:
        "200": {$ref: "#/components/responses/Quota"}
        default: {$ref: "#/components/responses/Error"}
  /credentials:
    post:
      operationId: createCredential
      summary: Issues a hypervisor's or a file client's credential for existing volumes.
      requestBody: {$ref: "#/components/requestBodies/Credential"}
      responses:
        "201": {$ref: "#/components/responses/Credential"}
        default: {$ref: "#/components/responses/Error"}
  /credentials/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    delete:
      operationId: revokeCredential
      summary: Makes every node refuse the tenants' and operators' credentials with this name, for good.
      responses:
        "200":
          description: The unreachable nodes fetch the revocation from the others.
          content:
            application/json:
              schema:
                type: object
                required: [name, revoked, node_count, unreachable]
                properties:
                  name: {type: string}
                  revoked: {const: true}
                  node_count: {type: integer, description: Of those that have stored it.}
                  unreachable: {$ref: "#/components/schemas/Names"}
        default: {$ref: "#/components/responses/Error"}
  /maintenance/{scope}/{name}:
    parameters: [{$ref: "#/components/parameters/scope"}, {$ref: "#/components/parameters/name"}]
    put:
      operationId: startMaintenance
      summary: Rotates the nodes out of their copies, and answers once they can be stopped.
      responses:
        "200": {$ref: "#/components/responses/Nodes"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: endMaintenance
      summary: Ends the maintenance, and answers once the nodes have their roles back.
      responses:
        "200": {$ref: "#/components/responses/Nodes"}
        default: {$ref: "#/components/responses/Error"}
  /drains/{scope}/{name}:
    parameters: [{$ref: "#/components/parameters/scope"}, {$ref: "#/components/parameters/name"}]
    get:
      operationId: getDrain
      summary: Scans the fleet for the progress of the drain, or for what a new one would move.
      responses:
        "200":
          description: The nodes can be switched off once `state` is `drained`.
          content: {application/json: {schema: {$ref: "#/components/schemas/Drain"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: startDrain
      summary: Cordons the nodes and starts to empty them, or joins the drain in progress.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                rate_limit: {$ref: "#/components/schemas/Size", description: Bytes per second off each node.}
                allow_shared_rack: {type: boolean}
      responses:
        "202":
          description: The drain has started.
          content:
            application/json:
              schema: {type: object, required: [nodes], properties: {nodes: {$ref: "#/components/schemas/Names"}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: updateDrain
      summary: Pauses or resumes the drain, or changes its rate limit.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                paused: {type: boolean}
                rate_limit: {$ref: "#/components/schemas/Size"}
      responses:
        "200": {$ref: "#/components/responses/Nodes"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelDrain
      summary: Aborts the drain's moves, and uncordons the nodes. It also ends a drain that is complete.
      responses:
        "200":
          description: The drain has ended.
          content:
            application/json:
              schema: {type: object, required: [aborted_move_count], properties: {aborted_move_count: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: From `fhv orchestrator token`. A read-only one allows only GET.}
  parameters:
    name: {name: name, in: path, required: true, schema: {type: string}}
    snapshot: {name: snapshot, in: path, required: true, schema: {type: string}}
    tenant: {name: tenant, in: path, required: true, schema: {type: string}}
    access_key: {name: access_key, in: path, required: true, schema: {type: string}}
    scope: {name: scope, in: path, required: true, schema: {enum: [rack, host, node]}}
    idempotency_key:
      name: Idempotency-Key
      in: header
      description: A repetition with the same value and body gets 201 and what the first attempt created.
      schema: {type: string}
  requestBodies:
    Holder:
      required: true
      content:
        application/json:
          schema: {type: object, required: [holder], additionalProperties: false, properties: {holder: {type: string}}}
    Export:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [rules]
            additionalProperties: false
            properties:
              rules: {$ref: "#/components/schemas/Names", description: "Each is ADDRESS[/PREFIX][,ro][,no_root_squash]."}
    Key:
      content:
        application/json:
          schema: {type: object, additionalProperties: false, properties: {read_only: {type: boolean}}}
    Quota:
      required: true
      content:
        application/json:
          schema:
            type: object
            oneOf: [{required: [total_size]}, {required: [size]}]
            additionalProperties: false
            properties:
              total_size: {$ref: "#/components/schemas/Size", description: Over all kinds of volume; 0 is unlimited.}
              size: {$ref: "#/components/schemas/Size", description: Over the buckets alone; 0 is unlimited.}
    Credential:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [name, volumes]
            additionalProperties: false
            properties:
              name: {type: string}
              volumes: {$ref: "#/components/schemas/Names"}
  responses:
    Volumes:
      description: Unless `complete`, the unreachable nodes may hold other volumes.
      content:
        application/json:
          schema:
            type: object
            required: [volumes, unreachable, complete]
            properties:
              volumes: {type: array, items: {$ref: "#/components/schemas/Volume"}}
              unreachable: {$ref: "#/components/schemas/Names"}
              complete: {type: boolean}
    Attachment:
      description: The disk's attachment.
      content:
        application/json:
          schema:
            type: object
            required: [name, holder, second_holder, fenced_holders, epoch, complete, export]
            properties:
              name: {type: string}
              holder: {type: [string, "null"]}
              second_holder: {type: [string, "null"]}
              fenced_holders: {$ref: "#/components/schemas/Names"}
              epoch: {type: integer}
              complete: {type: boolean, description: Whether the latest fence has reached every shard.}
              export: {type: [string, "null"], description: The NBD export name that never opens other content.}
    Export:
      description: The tree's export rules. The first one that matches a client applies.
      content:
        application/json:
          schema:
            type: object
            required: [name, rules]
            properties: {name: {type: string}, rules: {$ref: "#/components/schemas/Names"}}
    Keys:
      description: The keys that are not revoked, oldest first.
      content:
        application/json:
          schema:
            type: object
            required: [keys]
            properties:
              keys:
                type: array
                items:
                  type: object
                  required: [access_key, volume, tenant, read_only, state, created]
                  properties:
                    access_key: {type: string}
                    volume: {type: [string, "null"]}
                    tenant: {type: [string, "null"]}
                    read_only: {type: boolean}
                    state: {enum: [active, suspended, revoking]}
                    created: {type: string, format: date-time}
    NewKey:
      description: The key with its secret.
      content:
        application/json:
          schema:
            type: object
            required: [access_key, secret_key]
            properties: {access_key: {type: string}, secret_key: {type: string}}
    RevokedKey:
      description: No request with the key succeeds any more.
      content:
        application/json:
          schema:
            type: object
            required: [access_key, state]
            properties: {access_key: {type: string}, state: {const: revoked}}
    Quota:
      description: The quota.
      content:
        application/json:
          schema:
            type: object
            required: [tenant, quota, used_bytes]
            properties:
              tenant: {type: string}
              quota: {type: integer, description: 0 is unlimited.}
              provisioned_bytes: {type: integer, description: Only for a total quota; the disks' and trees' part.}
              used_bytes: {type: integer}
    Tenants:
      description: The tenants, sorted by name.
      content:
        application/json:
          schema:
            type: object
            required: [tenants, unreachable]
            properties:
              tenants: {type: array, items: {$ref: "#/components/schemas/Tenant"}}
              unreachable: {$ref: "#/components/schemas/Names"}
    Tenant:
      description: The tenant.
      content: {application/json: {schema: {$ref: "#/components/schemas/Tenant"}}}
    Suspension:
      description: Every volume of the tenant is in that state.
      content:
        application/json:
          schema:
            type: object
            required: [tenant, suspended]
            properties: {tenant: {type: string}, suspended: {type: boolean}}
    Credential:
      description: Store `files` in one directory, credential.toml with mode 0600, and pass that as --cluster.
      content:
        application/json:
          schema:
            type: object
            required: [name, role, volumes, files]
            properties:
              name: {type: string}
              role: {const: tenant}
              volumes: {$ref: "#/components/schemas/Names"}
              files:
                type: object
                required: [cluster.toml, credential.toml]
                properties: {cluster.toml: {type: string}, credential.toml: {type: string}}
    Deleted:
      description: What was deleted.
      content:
        application/json:
          schema: {type: object, required: [deleted], properties: {deleted: {$ref: "#/components/schemas/Names"}}}
    Error:
      description: After status 504 the request may have taken effect. After any other, it has not.
      content:
        application/json:
          schema:
            type: object
            required: [error, message, generation, state]
            properties:
              error: {type: string}
              message: {type: string}
              generation: {type: [integer, "null"], description: The refusing node's.}
              state: {type: [string, "null"], description: The refusing node's.}
    Volume:
      description: The volume.
      content: {application/json: {schema: {$ref: "#/components/schemas/Volume"}}}
    Record:
      description: One node's record of the volume after the change.
      content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}
    Nodes:
      description: The nodes.
      content:
        application/json:
          schema:
            type: object
            required: [nodes]
            properties:
              nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
  schemas:
    Names: {type: array, items: {type: string}}
    Kind: {enum: [block, file, bucket]}
    Size: {type: [integer, string], minimum: 0, description: 'Bytes, or a text such as "10G" (powers of 1024).'}
    Snapshot:
      type: object
      required: [name, id, state, size, created_unix_ms]
      properties:
        name: {type: string}
        id: {type: string}
        state: {enum: [creating, ready, restoring]}
        size: {type: integer, description: The volume's size or quota at the time; 0 while it is being created.}
        created_unix_ms: {type: integer}
    Tenant:
      description: The three counters are totals since the tenant's first request.
      type: object
      required: [tenant, suspended, total_quota, bucket_quota, volume_counts, provisioned_bytes, allocated_bytes,
                 snapshot_bytes, request_count, sent_bytes, received_bytes, complete]
      properties:
        tenant: {type: string}
        suspended: {type: boolean}
        total_quota: {type: [integer, "null"], description: 0 is none; null if the key volume did not answer.}
        bucket_quota: {type: [integer, "null"], description: Likewise.}
        volume_counts:
          type: object
          properties: {block: {type: integer}, file: {type: integer}, bucket: {type: integer}}
        provisioned_bytes: {type: integer, description: The sizes of the disks and file trees.}
        allocated_bytes: {type: integer, description: Of one copy. It includes snapshot_bytes.}
        snapshot_bytes: {type: integer}
        request_count: {type: integer}
        sent_bytes: {type: integer}
        received_bytes: {type: integer}
        complete: {type: boolean, description: Otherwise the volumes and bytes can be understated.}
        unreachable: {$ref: "#/components/schemas/Names", description: Not in the list of tenants.}
    AuditEvent:
      type: object
      required: [id, unix_ms, end_unix_ms, credential, user, token, tenant, action, arguments, outcome, message]
      properties:
        id: {type: string}
        unix_ms: {type: integer}
        end_unix_ms: {type: [integer, "null"]}
        credential: {type: string, description: Of the command or of the orchestrator.}
        user: {type: string, description: USER@HOST of a command; the address of an API client.}
        token: {type: [string, "null"]}
        tenant: {type: [string, "null"], description: To which the token is limited.}
        action: {type: string}
        arguments: {$ref: "#/components/schemas/Names"}
        outcome: {type: string, description: "`started`, `done`, or the name of an error."}
        message: {type: [string, "null"]}
    Problems:
      type: array
      items: {type: object, required: [name, cause], properties: {name: {type: string}, cause: {type: string}}}
    Volume:
      description: The members and the generation are those of shard 0. The state is the worst, and bytes are totals.
      type: object
      required: [name, id, kind, size, generation, state, owner, mirror, witness, allocated_bytes, move]
      properties:
        name: {type: string}
        id: {type: string}
        kind: {$ref: "#/components/schemas/Kind"}
        size: {type: integer}
        tenant: {type: string}
        iops_limit: {type: integer}
        bandwidth_limit: {type: integer}
        generation: {type: integer}
        state: {enum: [attached, detached, moving, degraded, unknown]}
        owner: {type: [string, "null"]}
        mirror: {type: [string, "null"]}
        witness: {type: [string, "null"]}
        allocated_bytes: {type: integer}
        authoritative: {$ref: "#/components/schemas/Names"}
        complete_copies: {$ref: "#/components/schemas/Names"}
        witness_confirmed: {type: boolean}
        needed_nodes: {$ref: "#/components/schemas/Names"}
        lost_writes: {type: integer}
        conflicting_nodes: {$ref: "#/components/schemas/Names"}
        damage: {type: [string, "null"]}
        interruptions:
          type: array
          items: {type: object, properties: {generation: {type: integer}, milliseconds: {type: number}}}
        move: {oneOf: [{$ref: "#/components/schemas/Move"}, {type: "null"}]}
        shards: {type: array, items: {$ref: "#/components/schemas/Volume"}, description: Absent in a shard.}
        index: {type: integer, description: Only in a shard.}
    Record:
      type: object
      required: [name, id, kind, size, generation, state, owner, mirror, witness, node, move]
      properties:
        name: {type: string}
        id: {type: string}
        kind: {$ref: "#/components/schemas/Kind"}
        size: {type: integer}
        tenant: {type: string}
        iops_limit: {type: integer}
        bandwidth_limit: {type: integer}
        generation: {type: integer}
        state: {enum: [claimed, attached, detached, moving, recovering, catching_up, superseded, deleted]}
        owner: {type: string}
        mirror: {type: string}
        witness: {type: string}
        node: {type: string}
        shard: {type: integer}
        move: {oneOf: [{$ref: "#/components/schemas/Move"}, {type: "null"}]}
    Move:
      type: object
      required: [id, from, to, phase, copied_bytes, total_bytes]
      properties:
        volume: {type: string, description: Only in the list of moves.}
        shard: {type: integer, description: Only in the list of moves.}
        id: {type: string}
        from: {type: string}
        to: {type: string}
        phase: {enum: [queued, seeding, ready, handing_off]}
        copied_bytes: {type: integer}
        total_bytes: {type: integer}
        initiator: {type: string}
        idle_ms: {type: integer}
        last_error: {type: string}
    HistoryEntry:
      type: object
      required: [generation, unix_ms, cause, initiator, owner, mirror, witness, move_id]
      properties:
        generation: {type: integer}
        unix_ms: {type: integer}
        cause: {type: string}
        initiator: {type: string}
        owner: {type: string}
        mirror: {type: string}
        witness: {type: string}
        move_id: {type: [string, "null"]}
    Drain:
      type: object
      required: [state, pending_count, remaining_bytes, blocked_count, blocked, obstacle]
      properties:
        state: {enum: [none, draining, paused, blocked, drained]}
        pending_count: {type: integer, description: Of volumes and shards that still depend on the nodes.}
        remaining_bytes: {type: integer}
        blocked_count: {type: integer}
        blocked: {$ref: "#/components/schemas/Problems"}
        obstacle:
          type: [string, "null"]
          description: Why a new drain would be refused, or why the end of this one cannot be confirmed.
    Node:
      description: The figures of an unreachable node are null.
      type: object
      required: [name, host, rack, address, state, reachable, error]
      properties:
        name: {type: string}
        host: {type: string}
        rack: {type: string}
        address: {type: string}
        state: {enum: [active, slow, cordoned, draining, drain_paused, drained, maintenance, disk_hung, unreachable]}
        reachable: {type: boolean}
        error: {type: [string, "null"]}
        id: {type: [string, "null"]}
        version: {type: [string, "null"]}
        cordoned: {type: [boolean, "null"]}
        draining: {type: [boolean, "null"]}
        awaits_rebalance: {type: [boolean, "null"], description: Its new disk is unused until fhv rebalance.}
        maintenance: {type: [boolean, "null"]}
        is_slow: {type: [boolean, "null"], description: An orchestrator has found it much slower than its peers.}
        slow_cause: {enum: [disk, cpu, link, packet_loss, null]}
        used_fraction: {type: [number, "null"], description: Of the usable bytes that are allocated or reserved.}
        drain_rate_limit: {type: [integer, "null"]}
        capacity_bytes: {type: [integer, "null"]}
        allocated_bytes: {type: [integer, "null"]}
        free_bytes: {type: [integer, "null"]}
        provisioned_bytes: {type: [integer, "null"]}
        transfer_bytes_sent: {type: [integer, "null"]}
        transfer_bytes_received: {type: [integer, "null"]}
        owner_count: {type: [integer, "null"]}
        mirror_count: {type: [integer, "null"]}
        witness_count: {type: [integer, "null"]}
        incoming_move_count: {type: [integer, "null"]}
        failover_count: {type: [integer, "null"]}
    Status:
      type: object
      required: [node_count, volume_counts, at_risk_count, at_risk, complete, unreachable]
      properties:
        node_counts: {type: object, additionalProperties: {type: integer}, description: By state.}
        volume_counts: {type: object, additionalProperties: {type: integer}, description: By state.}
        node_count: {type: integer}
        capacity_bytes: {type: integer}
        allocated_bytes: {type: integer}
        move_count: {type: integer}
        remaining_move_bytes: {type: integer}
        at_risk_count: {type: integer}
        single_copy_count: {type: integer, description: The volumes that one more lost disk would destroy.}
        shared_host_count: {type: integer}
        shared_rack_count: {type: integer}
        stalled_move_count: {type: integer}
        at_risk: {$ref: "#/components/schemas/Problems"}
        stalled_moves: {$ref: "#/components/schemas/Problems"}
        complete: {type: boolean, description: False if unreachable nodes may hide volumes.}
        unreachable: {$ref: "#/components/schemas/Names"}
        slow: {$ref: "#/components/schemas/Names", description: Nodes that are much slower than their peers.}
        unlisted: {$ref: "#/components/schemas/Names", description: Nodes that this cluster.toml lacks.}
        fullest_nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        racks:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              node_count: {type: integer}
              unreachable_count: {type: integer}
              draining_count: {type: integer}
              capacity_bytes: {type: integer}
              allocated_bytes: {type: integer}
              role_count: {type: integer}
