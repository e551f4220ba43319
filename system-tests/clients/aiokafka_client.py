"""The aiokafka driver; ClientDriver in the tests defines the commands."""

import asyncio
import sys
from collections.abc import AsyncIterator

from aiokafka import AIOKafkaConsumer, AIOKafkaProducer, TopicPartition


async def read_lines() -> AsyncIterator[bytes]:
    while line := await asyncio.to_thread(sys.stdin.buffer.readline):
        yield line.strip()


async def produce_lines(servers: str, topic: str) -> None:
    async with AIOKafkaProducer(bootstrap_servers=servers) as producer:
        results = []
        async for line in read_lines():
            key, value = line.split(b":")
            results.append(await producer.send(topic, value, key))
        await asyncio.gather(*results)


async def consume_values(servers: str, topic: str) -> None:
    input_end = asyncio.create_task(asyncio.to_thread(sys.stdin.read))
    async with AIOKafkaConsumer(topic, bootstrap_servers=servers, group_id=topic) as consumer:
        while not input_end.done():
            for records in (await consumer.getmany(timeout_ms=200)).values():
                for record in records:
                    print(record.value.decode(), flush=True)


async def print_value_at(servers: str, topic: str, offset: str) -> None:
    async with AIOKafkaConsumer(bootstrap_servers=servers) as consumer:
        partition = TopicPartition(topic, 0)
        consumer.assign([partition])
        consumer.seek(partition, int(offset))
        print((await consumer.getone()).value.decode())


async def run_transactions(servers: str, topic: str, transactional_id: str) -> None:
    async with AIOKafkaProducer(
        bootstrap_servers=servers, transactional_id=transactional_id
    ) as producer:
        async for line in read_lines():
            await producer.begin_transaction()
            await producer.send_and_wait(topic, b"aborted", line)
            await producer.abort_transaction()
            await producer.begin_transaction()
            await producer.send_and_wait(topic, line, line)
            await producer.commit_transaction()
            print(line.decode(), flush=True)


COMMANDS = {
    "produce": produce_lines,
    "consume": consume_values,
    "seek": print_value_at,
    "transact": run_transactions,
}
asyncio.run(COMMANDS[sys.argv[1]](*sys.argv[2:]))
