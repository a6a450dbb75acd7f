# PostgreSQL as a primary and two quorum standbys, for the benchmarks that source this file.
# They set work, PG_BIN, PORT, SERVER_CORES, MEMORY, CONNECTIONS and MAX_CONNECTIONS.

# PostgreSQL refuses to run as root.
pg() {
	local as=()
	[[ $(id -u) != 0 ]] || as=(runuser -u nobody --)
	(cd "$work" && taskset -c "$SERVER_CORES" "${as[@]}" "$PG_BIN/$1" "${@:2}")
}

# It makes the three servers, unless an earlier call has.
start_postgres() {
	[[ -e $work/data ]] || create_postgres
	for i in 0 1 2; do
		[[ -e $work/data/$i ]] || pg pg_basebackup -h 127.0.0.1 -p "$PORT" -U postgres -D "$work/data/$i" -R -C -S "standby$i" -c fast
		pg pg_ctl start -s -w -D "$work/data/$i" -l "$work/data/$i.log" -o "-p $((PORT + i))"
	done
	dsn="postgres://postgres@127.0.0.1:$PORT/postgres?sslmode=disable"
}

create_data_directory() {
	mkdir "$work/data"
	[[ $(id -u) != 0 ]] || chown nobody "$work/data"
}

create_postgres() {
	create_data_directory
	# Text sorts by bytes, as in Ledgerline.
	pg initdb -D "$work/data/0" -U postgres -A trust -E UTF8 --locale=C >/dev/null
	cat >>"$work/data/0/postgresql.conf" <<-END
		unix_socket_directories = ''
		max_connections = $((CONNECTIONS + MAX_CONNECTIONS + 50))
		shared_buffers = $MEMORY
		maintenance_work_mem = 1GB
		max_wal_size = 16GB
		random_page_cost = 1.1
		synchronous_standby_names = 'ANY 1 (*)'
	END
}

# Its argument is the mode of shutdown.
stop_postgres() {
	for i in 0 1 2; do
		pg pg_ctl stop -s -m "${1:-immediate}" -D "$work/data/$i" || true
	done
}
