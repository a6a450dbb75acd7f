// Applies the migrations, each as one query as Prisma does, and then prints what Prisma's client reads and writes.
const fs = require('fs');
const pg = require('pg');
const { PrismaPg } = require('@prisma/adapter-pg');
const { PrismaClient, Prisma } = require('./client');

const connectionString = process.env.DATABASE_URL;
const db = new PrismaClient({ adapter: new PrismaPg({ connectionString }) });
const show = (value) => console.log(JSON.stringify(value, (_, v) => (typeof v === 'bigint' ? `${v}n` : v)));
const refused = (promise) => promise.then(() => show('accepted'), (error) => show([error.code, error.meta?.driverAdapterError?.cause?.constraint]));
const joined = new Date('2024-02-29T10:20:30.123Z');
const tags = (...names) => ({ connectOrCreate: names.map((name) => ({ where: { name }, create: { name } })) });

async function migrate() {
  const client = new pg.Client({ connectionString });
  await client.connect();
  for (const file of ['1_init.sql', '2_roles.sql']) await client.query(fs.readFileSync(`${__dirname}/${file}`, 'utf8'));
  await client.end();
}

async function write() {
  show(await db.user.create({
    data: {
      email: 'ann@example.com', role: 'EDITOR', former: ['USER', 'ADMIN'], address: '10.0.0.1', joined,
      settings: { theme: 'dark', size: 12, languages: ['en', 'fr'] },
      profile: { create: { bio: 'Writes.' } },
      posts: { create: [{ title: 'One', price: '9.50', words: ['a', 'b'], cover: Uint8Array.of(0, 255), tags: tags('x', 'y') }, { title: 'Two', tags: tags('y') }] },
    },
  }));
  show(await db.user.createManyAndReturn({ data: [{ email: 'bob@example.com', joined }, { email: 'ann@example.com', joined }], skipDuplicates: true }));
  show(await db.user.upsert({ where: { email: 'bob@example.com' }, update: { former: { push: 'EDITOR' } }, create: { email: 'bob@example.com' } }));
  show(await db.post.updateMany({ where: { author: { role: 'EDITOR' }, price: { not: null } }, data: { price: { increment: 1 } } }));
  await refused(db.user.create({ data: { email: 'ann@example.com' } }));
  await refused(db.post.create({ data: { title: 'Orphan', authorId: 999 } }));
  await refused(db.$transaction(async (tx) => {
    await tx.tag.create({ data: { name: 'undone' } });
    await tx.tag.create({ data: { name: 'x' } });
  }, { isolationLevel: 'Serializable', timeout: 600000, maxWait: 600000 }));
}

async function read() {
  const orderBy = { id: 'asc' };
  for (const relationLoadStrategy of ['query', 'join']) {
    show(await db.user.findMany({
      relationLoadStrategy, orderBy: { role: 'desc' },
      include: { profile: { select: { bio: true } }, posts: { orderBy, take: 5, include: { tags: { orderBy: { name: 'asc' } } } }, _count: true },
    }));
  }
  for (const where of [
    { posts: { some: { tags: { some: { name: 'x' } } } } }, { posts: { none: {} } }, { profile: { is: null } },
    { role: { in: ['ADMIN', 'EDITOR'] } }, { former: { has: 'EDITOR' } }, { former: { hasSome: ['USER'] } },
    { email: { contains: 'ANN', mode: 'insensitive' } }, { settings: { equals: {} } }, { settings: { path: ['size'], gt: 10 } },
    { settings: { path: ['theme'], string_starts_with: 'd' } }, { settings: { path: ['languages'], array_contains: ['fr'] } },
    { settings: { path: ['languages'], array_ends_with: 'fr' } }, { settings: { path: ['missing'], equals: Prisma.AnyNull } },
  ]) {
    show((await db.user.findMany({ where, orderBy })).map((user) => user.email));
  }
  show(await db.user.findMany({ cursor: { id: 100 }, skip: 1, take: 2, orderBy, select: { id: true } }));
  show(await db.user.findMany({ orderBy: [{ posts: { _count: 'desc' } }, orderBy], select: { id: true } }));
  show(await db.user.groupBy({ by: ['role'], _count: true, _min: { joined: true }, orderBy: { role: 'asc' } }));
  show(await db.post.aggregate({ _avg: { price: true }, _max: { title: true }, where: { words: { isEmpty: false } } }));
  show(await db.$queryRaw`SELECT name, ${7}::int AS n FROM "Tag" ORDER BY 1`);
}

async function remove() {
  await db.user.delete({ where: { email: 'ann@example.com' } });
  await db.tag.update({ where: { name: 'y' }, data: { name: 'z' } });
  show([await db.profile.count(), await db.post.findMany({ orderBy: { id: 'asc' }, select: { authorId: true, tags: { orderBy: { name: 'asc' } } } })]);
}

migrate().then(write).then(read).then(remove).finally(() => db.$disconnect());
