// Uses node-postgres on the schema of library.sql, and prints all that it is told.
const { Pool } = require('pg');
const Cursor = require('pg-cursor');

async function main() {
  const pool = new Pool();
  const show = (value) => console.log(JSON.stringify(value));
  show((await pool.query('SELECT * FROM books ORDER BY id')).rows);
  show((await pool.query('SELECT * FROM loans WHERE book = ANY ($1) AND day < $2', [[1, 2], new Date(2e12)])).rows);
  show((await pool.query("SELECT column_name, data_type FROM information_schema.columns WHERE table_name = $1 ORDER BY ordinal_position", ['books'])).rows);

  const client = await pool.connect();
  await client.query('BEGIN');
  for (let i = 0; i < 5; i++) {
    const insert = { name: 'insert', text: 'INSERT INTO books (author, title, tags, cover) VALUES (2, $1, $2, $3) RETURNING title, tags, cover' };
    show((await client.query(insert, [`part ${i}`, ['a"b', null], Buffer.from([i])])).rows);
  }
  const cursor = client.query(new Cursor('SELECT title FROM books WHERE author = $1 ORDER BY title', [2]));
  for (let rows; (rows = await cursor.read(2)).length > 0; ) {
    show(rows);
  }
  await cursor.close();
  await client.query("INSERT INTO authors VALUES (1, 'again')").catch((error) => show([error.code, error.table, error.constraint, error.detail]));
  await client.query('ROLLBACK');
  show((await client.query('SELECT count(*) FROM books; SELECT 1 AS one')).map((result) => result.rows));
  client.release();
  await pool.end();
}

main();
